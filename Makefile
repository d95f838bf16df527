MODULE := example.com/kestrel
PROTOS := $(shell find proto -name '*.proto' | sort)
# A pooled message keeps its byte fields' memory, so none of these may have one.
POOLED := Command Operation Write

.PHONY: audit audit-short audit-program build fixture generate java-programs next-format release

# gRPC's debug pages use templates, for which the linker keeps every exported method.
build:
	CGO_ENABLED=0 go build -tags grpcnotrace -o bin/kestrel ./cmd/kestrel

# The Java library with the programs of the audit and the benchmark, in bin/java.
GSON ?= /usr/share/java/gson.jar
java-programs:
	javac -Xlint:all,-path -Werror -encoding UTF-8 -cp $(GSON) -sourcepath java/src/main/java -d bin/java audit/actor/Member.java bench/languages/Writer.java

# This checkout with a made-up next format, in bin/kestrel-next, to rehearse an upgrade with.
next-format:
	python3 cases/lib/nextformat.py bin/kestrel-next

# Static archives, Debian packages and OCI images, in dist/.
release:
	packaging/release.sh

PLUGINS = --plugin=protoc-gen-go=$$(go tool -n protoc-gen-go) \
	--plugin=protoc-gen-go-grpc=$$(go tool -n protoc-gen-go-grpc) \
	--plugin=protoc-gen-go-vtproto=$$(go tool -modfile=proto/tools.mod -n protoc-gen-go-vtproto) \
	--go_out=module=$(MODULE):. --go-grpc_out=module=$(MODULE):. \
	--go-vtproto_out=module=$(MODULE),features=marshal+unmarshal+unmarshal_unsafe+size+pool:.

# Needs protoc; the plugins are tools of the Go module, and of proto/tools.mod.
generate:
	protoc -I proto $(PLUGINS) $(POOLED:%=--go-vtproto_opt=pool=$(MODULE)/internal/wire.%) $(PROTOS)

# `make fixture RELEASE=0.6.0` writes a release's data folder, backup and schema, which later releases' tests read.
fixture:
	go test ./internal/disk/store -count=1 -run '^TestReleasedFolderOpens$$' -new-fixture $(RELEASE)
	go test ./internal/wire -count=1 -run '^TestReleasedFieldsKeepTheirMeaning$$' -new-fixture $(RELEASE)

# The audit checks the promises from outside; see audit/README.md. It needs root, and three cores for each job.
# Each run is a target: audit-NAME has the flags in AUDIT_NAME.
AUDITOR = bin/audit
SMALL := -fleet 2,2,2 -pace 100ms
EVERYONE := -whole -holds -python $(CURDIR)/python
MEMBERS = -whole -python $(CURDIR)/python -java $(CURDIR)/bin/java:$(GSON)
AUDIT_mixed := -seed 1 -rounds 6 -fleet 3,3,3 -pace 100ms
AUDIT_six := -seed 60 -rounds 6 -fleet 3,3,3 -pace 100ms -spread 2-2-2 -whole -overlap 2
AUDIT_whole := -seed 21 -rounds 8 $(SMALL) $(EVERYONE) -guests
AUDIT_protocols := -seed 30 -rounds 6 $(SMALL) $(EVERYONE) -varied -lasting -overlap 1 -faults tcp-cut,udp-cut,large-packets
AUDIT_slow-links := -seed 32 -rounds 6 $(SMALL) $(EVERYONE) -varied -lasting -overlap 1 -faults long-delay,heavy-loss,one-way-region
AUDIT_identity := -seed 31 -rounds 8 $(SMALL) -overlap 3 -faults renumber,foreign-disk,kill,reboot
AUDIT_outsiders := -seed 33 -rounds 8 $(SMALL) $(EVERYONE) -overlap 3 -faults python,hold,controller,pause,dark-region,majority,move-home
AUDIT_starved := -seed 34 -rounds 8 $(SMALL) -overlap 1 -faults starve,pause,kill
AUDIT_greedy := -seed 35 -rounds 6 $(SMALL) -overlap 2 -site-cpu 0.3 -site-memory 256 -faults greedy
AUDIT_0.7.0 = $(AUDIT_rollout) -binary $(CURDIR)/bin/released/0.7.0/kestrel -next $(CURDIR)/bin/kestrel
AUDIT_0.6.0 = $(AUDIT_rollout) -binary $(CURDIR)/bin/released/0.6.0/kestrel -next $(CURDIR)/bin/kestrel
AUDIT_0.5.0 = -seed 13 -rounds 4 $(SMALL) -large 20 $(call FROM,0.5.0,0.5.0)
AUDIT_0.4.0 = -seed 9 -rounds 4 $(SMALL) -large 20 $(call FROM,0.4.0,0.4.0) -saved-no-hosts
AUDIT_0.3.0 = -seed 8 -rounds 4 $(SMALL) -large 20 $(call FROM,0.3.0,0.3.0) -saved-no-hosts
AUDIT_moves := -seed 36 -rounds 8 $(SMALL) $(EVERYONE) -guests -overlap 3 -faults drain,pause,kill,controller -beside move-home
AUDIT_links := -seed 600 -rounds 6 $(SMALL) -overlap 1 -bulk 4 -large 20 -faults leader-link,follower-link,region-link
AUDIT_patience := -seed 701 -rounds 5 $(SMALL) -varied -lasting -overlap 1 -faults deaf-pair -beside stutter
AUDIT_tenants := -seed 50 -rounds 6 $(SMALL) -whole -quotas -overlap 3 -faults kill,reboot,empty-disk,region,dark-region,controller,drain-site -beside move-home
AUDIT_feeds := -seed 60 -rounds 8 -fleet 3,3,3 -pace 100ms -whole -feeds -backup -large 20 -overlap 3 -faults kill,restart,reboot,empty-disk,old-disk,region,dark-region,power-cut,controller,drain-site -beside move-home
AUDIT_languages = -seed 40 -rounds 3 $(SMALL) $(MEMBERS) -lasting -overlap 1 -faults dark-region -beside jvm-pause,sidecar-kill
AUDIT_sidecars = -seed 41 -rounds 8 $(SMALL) $(MEMBERS) -overlap 3 -faults controller,pause,kill,dark-region,move-home -beside member,sidecar
AUDIT_evacuation := -seed 50 -rounds 5 $(SMALL) -whole -overlap 2 -faults kill,pause,reboot,controller,dark-region,move-home -beside drain-region,retire-pool
AUDIT_rollout = -seed 51 -rounds 8 $(SMALL) -whole -large 20 -overlap 2 -next $(CURDIR)/bin/kestrel-next -faults kill,pause,empty-disk,old-disk,controller,isolate-site,move-home -beside roll
SHORT := six evacuation rollout languages sidecars identity mixed links outsiders whole protocols slow-links starved moves 0.7.0 0.6.0 0.5.0 0.4.0 0.3.0 greedy patience tenants feeds

AUDIT_seeds := -seeds 6
AUDIT_stutter := -seed 7 -faults stutter,controller,kill,reboot,move-home
AUDIT_bulk := -seed 10 -bulk 8 -faults neighbour,follower-link,leader-link,failover-link,reboot-and-kill,move-home
AUDIT_crowd := -seed 11 -bulk 24 -crowd -guests
AUDIT_bystanders := -seed 12 -bystanders 104 -guests -faults bystanders,controller,kill,pause,reboot-and-kill,isolate-site
AUDIT_leader-link := -seed 600 -rounds 10 -overlap 1 -bulk 4 -large 20 -faults leader-link
AUDIT_four-voters := -seed 602 -rounds 10 -overlap 1 -fleet 2,2,1 -faults reboot-at-four
AUDIT_hiccups := -seed 703 -rounds 6 $(SMALL) $(EVERYONE) -varied -lasting -overlap 1 -faults one-way-region,tcp-cut,heavy-loss,dark-region -beside hiccups
AUDIT_blips := -seed 704 -rounds 6 $(SMALL) -whole -varied -lasting -overlap 1 -faults one-way-region,tcp-cut,region,controller,kill -beside blips
AUDIT_six-lossy := -seed 9202 -rounds 8 $(SMALL) -spread 2-2-2 -loss 0.015 -whole -bulk 4 -overlap 4
AUDIT_short-ttl := -seed 9303 -rounds 8 $(SMALL) -fleet-ttl 800ms $(EVERYONE) -guests -overlap 3 -beside hiccups
AUDIT_disorder := -seed 8301 -rounds 14 $(SMALL) -whole -guests -overlap 3 -faults controller,isolate-site,one-way-site,pause,restart,dark-region -beside disorder,controller
AUDIT_slow-disks := -seed 8401 -rounds 12 $(SMALL) -whole -overlap 2 -faults controller,isolate-site,pause,one-way-site -beside slow-disks,controller,controller
AUDIT_0.2.0 = -seed 8 -seeds 2 -large 20 $(call FROM,0.2.0,0.3.0) -saved-no-hosts
AUDIT_0.1.0 = -seed 8 -seeds 2 -large 20 $(call FROM,0.1.0,0.3.0) -excuse-silent-hosts -saved-no-hosts
LONG := seeds stutter bulk crowd bystanders leader-link four-voters hiccups blips six-lossy short-ttl disorder slow-disks 0.2.0 0.1.0

COMMIT_0.1.0 := 7e6adda
COMMIT_0.2.0 := 34b8e35
COMMIT_0.3.0 := b846b12
COMMIT_0.4.0 := 1d107de
COMMIT_0.5.0 := 6d0dab86
COMMIT_0.6.0 := 92e3fd7f
COMMIT_0.7.0 := 1cd84bd9
# The nodes' release, and that of the old actors.
FROM = -from $(CURDIR)/bin/released/$(1)/kestrel -old-actor $(CURDIR)/bin/released/$(2)/audit

audit-short: $(SHORT:%=audit-%)

audit: audit-short $(LONG:%=audit-%)
	go test ./audit/... -count 1
	go test ./audit -count 1 -shapes 1x1,1x3,2x3,3x1,3x2,3x5

audit-program: build
	go build -o bin/audit ./audit

$(SHORT:%=audit-%) $(LONG:%=audit-%): audit-%: audit-program
	$(AUDITOR) -binary $(CURDIR)/bin/kestrel $(AUDIT_$*)

# A fleet that is to roll forward from a release must be founded by it.
audit-0.7.0: AUDITOR = bin/released/0.7.0/audit
audit-0.6.0: AUDITOR = bin/released/0.6.0/audit
audit-rollout: next-format
audit-languages audit-sidecars: java-programs
audit-0.7.0 audit-0.6.0 audit-0.5.0 audit-0.4.0: audit-%: bin/released/%/kestrel
audit-0.3.0 audit-0.2.0 audit-0.1.0: audit-%: bin/released/%/kestrel bin/released/0.3.0/kestrel

.PRECIOUS: bin/released/%/kestrel
bin/released/%/kestrel:
	mkdir -p $(@D)/_source
	git archive $(COMMIT_$*) | tar -x -C $(@D)/_source
	go build -C $(@D)/_source -buildvcs=false -o ../ ./cmd/kestrel ./audit
	rm -r $(@D)/_source
