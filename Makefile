export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)
BINARY ?= $(or $(CARGO_TARGET_DIR),target)/release/tallyport
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
STAGES = @scripts/stage --all $(MAKE) --no-print-directory --keep-going --jobs $(CORES) --file scripts/stages.mk CORES=$(CORES) $@

.PHONY: build unprofiled dist demo docs faults defects audit test check room setup rocksdb

# The binary: target/release/tallyport, optimised for a profile of the workloads.
build: unprofiled
	@scripts/optimize || echo "Could not optimise for a profile. target/release/tallyport is the ordinary build, which is slower."

# The same without the profile, which saves five minutes.
unprofiled: rocksdb
	cargo build --release --locked --bin tallyport

# The optimised binary as a tarball and a Debian package, in target/dist.
dist: build
	@scripts/dist $(BINARY) $(or $(CARGO_TARGET_DIR),target)/dist

# A local cluster under trade load, whose nodes you can kill while the coin total holds.
demo: unprofiled
	@scripts/demo

# The documents as a searchable site: target/book/index.html. It fails if a link is broken.
docs:
	@scripts/book

# Breaks real clusters under load and checks each promise. Try SCENARIOS='mixed --rounds 10'.
faults: unprofiled
	cargo run --profile quick --locked --bin tallyport-faults -- run --binary $(BINARY) $(SCENARIOS)

# Runs the reproductions of bugs, fixed and open, on real processes. Try DEFECTS='clocks disks'.
defects: unprofiled
	scripts/defects $(DEFECTS)

# Checks each promise of tools/PROMISES.md from outside, while nodes fail under load. It needs Go 1.26, and takes 15 minutes on 32 cores.
# NEXT names the release to upgrade to. Without it, a made-up one is built.
audit: unprofiled
	next=$(or $(NEXT),$$(scripts/next-release)) && tools/audit/check $(BINARY) $(AUDIT) -next "$$next"

# Every check. CI runs exactly this.
test: room setup
	$(STAGES)

# The checks that are quick enough to run after each edit.
check: setup
	$(STAGES)

room:
	@scripts/room

setup:
	@scripts/setup

# From then on, every Cargo command in this checkout uses the one shared copy of RocksDB.
rocksdb: setup
	@scripts/rocksdb
