MODULE := example.com/kestrel
PROTOS := $(shell find proto -name '*.proto' | sort)
# A pooled message keeps its byte fields' memory, so none of these may have one.
POOLED := Command Operation Write

.PHONY: audit build fixture generate release

# gRPC's debug pages use templates, for which the linker keeps every exported method.
build:
	CGO_ENABLED=0 go build -tags grpcnotrace -o bin/kestrel ./cmd/kestrel

# Static archives and Debian packages, in dist/.
release:
	packaging/release.sh

# Needs protoc; the plugins are tools of the Go module.
generate:
	protoc -I proto \
		--plugin=protoc-gen-go=$$(go tool -n protoc-gen-go) \
		--plugin=protoc-gen-go-grpc=$$(go tool -n protoc-gen-go-grpc) \
		--plugin=protoc-gen-go-vtproto=$$(go tool -n protoc-gen-go-vtproto) \
		--go_out=module=$(MODULE):. --go-grpc_out=module=$(MODULE):. \
		--go-vtproto_out=module=$(MODULE),features=marshal+unmarshal+unmarshal_unsafe+size+pool:. \
		$(POOLED:%=--go-vtproto_opt=pool=$(MODULE)/internal/wire.%) $(PROTOS)

# Rewrites the data folder and the backup that tests open. Only for a format that is not released yet.
fixture:
	go test ./internal/store -count=1 -run '^TestReleasedFolderOpens$$' -rewrite-fixture

# Checks the promises from outside; see audit/README.md. Needs root.
audit: bin/released/kestrel
	go test ./audit/... -count 1 -shapes 1x1,1x3,2x3,3x1,3x2,3x5
	go run ./audit -seeds 6
	go run ./audit -seed 7 -faults stutter,controller,kill,reboot,move-home
	go run ./audit -seed 8 -seeds 2 -large 20 -from $(CURDIR)/bin/released/kestrel

# Version 0.1.0, from which the audit upgrades.
bin/released/kestrel:
	mkdir -p bin/released/_source
	git archive 7e6adda | tar -x -C bin/released/_source
	go build -C bin/released/_source -buildvcs=false -o ../kestrel ./cmd/kestrel
	rm -r bin/released/_source
