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
	go test ./internal/disk/store -count=1 -run '^TestReleasedFolderOpens$$' -rewrite-fixture

# The audit upgrades from each of these.
RELEASES := 0.1.0 0.2.0
COMMIT_0.1.0 := 7e6adda
AUDIT_0.1.0 := -excuse-silent-hosts
COMMIT_0.2.0 := 34b8e35

# Checks the promises from outside; see audit/README.md. Needs root.
audit: $(RELEASES:%=audit-from-%)
	go test ./audit/verdict
	go test ./audit -count 1 -shapes 1x1,1x3,2x3,3x1,3x2,3x5
	go run ./audit -seeds 6
	go run ./audit -seed 7 -faults stutter,controller,kill,reboot,move-home
	go run ./audit -seed 10 -bulk 8 -faults neighbour,follower-link,leader-link,failover-link,reboot-and-kill,move-home
	go run ./audit -seed 11 -bulk 24 -crowd -guests
	go run ./audit -seed 12 -bystanders 104 -guests -faults bystanders,controller,kill,pause,reboot-and-kill,isolate-site
	go run ./audit -seed 600 -rounds 10 -overlap 1 -bulk 4 -large 20 -faults leader-link
	go run ./audit -seed 602 -rounds 10 -overlap 1 -fleet 2,2,1 -faults reboot-at-four

audit-from-%: bin/released/%/kestrel
	go run ./audit -seed 8 -seeds 2 -large 20 -from $(CURDIR)/$< $(AUDIT_$*)

.PRECIOUS: bin/released/%/kestrel
bin/released/%/kestrel:
	mkdir -p $(@D)/_source
	git archive $(COMMIT_$*) | tar -x -C $(@D)/_source
	go build -C $(@D)/_source -buildvcs=false -o ../kestrel ./cmd/kestrel
	rm -r $(@D)/_source
