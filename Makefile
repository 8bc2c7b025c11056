# RocksDB takes half an hour of CPU to compile, once for each Cargo profile, so everything here uses
# the release profile.

export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)
FAULTS := cargo run --release --locked --bin tallyport-faults -- run

.PHONY: build unprofiled demo docs faults defects audit test setup

# The binary: target/release/tallyport, optimised for a profile of the workloads.
build: unprofiled
	@scripts/optimize || echo "Could not optimise for a profile. target/release/tallyport is the ordinary build, which is about a sixth slower."

# The same without the profile, which saves five minutes.
unprofiled: setup
	cargo build --release --locked

# A local cluster under trade load, whose nodes you can kill while the coin total holds.
demo: unprofiled
	@scripts/demo

# The documents as a searchable site: target/book/index.html. It fails if a link is broken.
docs:
	@scripts/book

# Breaks real clusters under load and checks each promise. Try SCENARIOS='mixed --rounds 10'.
faults: unprofiled
	$(FAULTS) $(SCENARIOS)

# Runs the reproductions of bugs, fixed and open, on real processes. Try DEFECTS='clocks disks'.
defects: unprofiled
	scripts/defects $(DEFECTS)

# Checks each promise of tools/PROMISES.md from outside, while nodes fail under load. It needs Go 1.26, and takes 13 minutes.
audit: unprofiled
	tools/audit/check target/release/tallyport $(AUDIT)

# Every check. CI runs exactly this.
test: setup
	cargo fmt --all --check
	scripts/deny
	scripts/mutants --check
	scripts/book
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	RUSTDOCFLAGS=-Dwarnings cargo doc --release --locked --workspace --no-deps --document-private-items
	cargo test --release --locked --workspace
	cargo build --release --locked
	scripts/test-faults
	scripts/test-clients
	scripts/defects open

setup:
	@scripts/setup
