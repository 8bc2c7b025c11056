# The stages of `make test` and `make check`, and which must wait for which. Make runs the rest side by side,
# and Cargo shares Make's jobs, so no more compilers run than there are cores.

# The stages that start real processes wait until the machine is quiet.
QUIET := format deny mutants circles book lint clippy doc pure doctests trade-cost
CLUSTERS := faults defects roomy clients
.PHONY: test check $(QUIET) $(CLUSTERS) rocksdb nextest release programs next-release packages shell unit seeds

test: $(QUIET) shell $(CLUSTERS)
check: format mutants circles book lint clippy unit seeds

STAGE = +@scripts/stage $@
WORKSPACE := --locked --workspace
NEXTEST := scripts/nextest run $(WORKSPACE) --cargo-profile quick

# Tools and builds.

rocksdb:
	$(STAGE) scripts/rocksdb
nextest:
	$(STAGE) scripts/nextest --version
packages:
	$(STAGE) sh -c 'scripts/trade-cost --prepare && scripts/test-faults --prepare && scripts/defects --prepare && scripts/test-clients --prepare'
release: rocksdb
	$(STAGE) cargo build --release --locked --bin tallyport
programs: rocksdb
	$(STAGE) sh -c 'cargo test --profile quick $(WORKSPACE) --no-run && cargo build --profile quick $(WORKSPACE)'
next-release: programs
	$(STAGE) scripts/next-release

# Checks that use no real clock.

format:
	$(STAGE) cargo fmt --all --check
deny:
	$(STAGE) scripts/deny
mutants:
	$(STAGE) scripts/mutants --check
circles:
	$(STAGE) scripts/circles --check
book:
	$(STAGE) scripts/book
lint: $(if $(filter test,$(MAKECMDGOALS)),packages)
	$(STAGE) scripts/lint
clippy: rocksdb
	$(STAGE) cargo clippy $(WORKSPACE) --all-targets -- -D warnings
doc: clippy
	$(STAGE) env RUSTDOCFLAGS=-Dwarnings cargo doc $(WORKSPACE) --no-deps --document-private-items
doctests: programs
	$(STAGE) cargo test --profile quick $(WORKSPACE) --doc
pure: programs nextest
	$(STAGE) $(NEXTEST) --profile pure
unit: programs nextest
	$(STAGE) $(NEXTEST) --profile check
trade-cost: packages
	$(STAGE) scripts/trade-cost --prepared --check
seeds: programs
	$(STAGE) $(or $(CARGO_TARGET_DIR),target)/quick/simulate run --seeds 200

# Real processes. With enough cores, three stages run at once, each on its own percentage of them.

ifeq ($(shell test $(CORES) -ge 24 && echo yes),yes)
share = scripts/isolate $(1)
else
share = scripts/isolate 0-100
defects: faults
clients: defects
roomy: clients
endif

shell: $(QUIET) next-release
	$(STAGE) scripts/isolate 0-100 $(NEXTEST) --profile shell
$(CLUSTERS): release packages shell
faults:
	$(STAGE) $(call share,0-47) scripts/test-faults --prepared
# Most of these scripts sleep, so there are more jobs than cores.
defects:
	$(STAGE) $(call share,47-82) sh -c 'DEFECTS_JOBS=$$(($$(nproc) * 3 / 2)) DEFECTS_PORT=10000 scripts/defects --prepared gate'
roomy: faults
	$(STAGE) $(call share,0-47) env DEFECTS_PORT=22000 scripts/defects --prepared roomy
clients:
	$(STAGE) $(call share,82-100) env FIRST_PORT=23400 scripts/test-clients --prepared
