PYTHON ?= python3
BIN := .venv/bin
# Most tests start a cluster and then wait on it, so a small machine runs more workers than it has cores.
TEST_WORKER_COUNT ?= $(shell n=$$(nproc); echo $$((n < 26 ? n / 2 + 3 : 16)))
PARALLEL_OPTIONS = --numprocesses $(TEST_WORKER_COUNT) --dist worksteal

.PHONY: install demo test test-slow test-simulator test-operations test-fuzz test-slurm test-faults test-peers test-reproductions lint benchmark check-install

# An editable install has no bytecode, and with PYTHONDONTWRITEBYTECODE every process would compile it again.
install: .venv/installed
	@$(BIN)/python -m compileall -q src
	@$(BIN)/python -c 'from nodelease.store.binary import find_etcd; find_etcd()'

.venv/installed: pyproject.toml
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "set PYTHON to Python 3.11 or later")'
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/nodelease demo $(ARGS)

# A large cluster needs every core and most of the pids, and other clusters starve a test that has a limit of
# a few seconds, so those tests run alone. Status 5 is "none selected".
test: install
	$(BIN)/pytest -m 'large_cluster or exclusive' $(ARGS) || test $$? = 5
	$(BIN)/pytest -m 'not (large_cluster or exclusive) and not slow' $(PARALLEL_OPTIONS) $(ARGS)

# The longest fault scenarios, which tests/slow.py lists. Each has up to two nodes for each core, so few run at once.
test-slow: TEST_WORKER_COUNT = $(shell echo $$(($$(nproc) < 8 ? 4 : 6)))
test-slow: install
	$(BIN)/pytest -m 'not (large_cluster or exclusive) and slow' $(PARALLEL_OPTIONS) $(ARGS)

SEEDS ?= 200
test-simulator: install
	$(BIN)/python -m tests.simulation.faults --seeds $(SEEDS)
	$(BIN)/python -m tests.planner --first-seed 1000 --seeds $$((5 * $(SEEDS)))

# The peers have their own environment, because they need an older pytest.
.venv/peers/installed: pyproject.toml | install
	$(PYTHON) -m venv .venv/peers
	.venv/peers/bin/pip install --quiet --disable-pip-version-check --editable '.[peers]'
	touch $@

test-peers: .venv/peers/installed
	.venv/peers/bin/pytest --numprocesses 2 tests/peers/test_*.py $(ARGS)

# Needs root, iproute2 and, for the tests with 1,000 nodes, about 32 cores.
test-faults: install
	$(BIN)/pytest tests/fault_harness --capture=no $(ARGS)

# Needs root, and creates two temporary Unix accounts. OLD_BUILD is a virtual environment to upgrade from.
test-operations: install
	NODELEASE_OLD_BUILD=$(OLD_BUILD) $(BIN)/pytest tests/operations $(ARGS)

# Needs root, and the Debian packages that .ci/run installs. Several scripts measure durations, so each gets over 2 cores.
REPRODUCTION_WORKER_COUNT ?= $(shell echo $$(($$(nproc) * 3 / 8 + 1)))
test-reproductions: install
	bash tests/reproductions/run --numprocesses $(REPRODUCTION_WORKER_COUNT) --dist worksteal $(ARGS)

FUZZ_FACTOR ?= 50
test-fuzz: install
	NODELEASE_FUZZ_FACTOR=$(FUZZ_FACTOR) $(BIN)/pytest tests/fuzz --timeout 0 --numprocesses 3 $(ARGS)

# Needs root, and the Debian package python3-venv.
test-slurm: install
	bash tests/slurm/run --numprocesses 3 $(ARGS)

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# At least 30 minutes on 32 cores. NODES and REQUEST_NODES scale it; Slurm and the heavy storm need root.
NODES ?= 1000
REQUEST_NODES ?= $(shell echo $$((3 * $(NODES) / 10)))
RESULTS := build/benchmark
CLUSTER_OPTIONS = --nodes $(NODES) --request-nodes $(REQUEST_NODES) --pilots $(shell echo $$((($(NODES) + 39) / 40)))
# The heavy storm's five nodes share half of the machine's memory. Without root, set HEAVY_ARGS="--operation-ms 0".
HEAVY_NODE_MEMORY_MB ?= $(shell awk '/^MemTotal/ {mb = int($$2 / 10240); print mb < 8192 ? mb : 8192}' /proc/meminfo)
HEAVY_OPTIONS = --request-nodes 5 --slots 5 --node-memory-mb $(HEAVY_NODE_MEMORY_MB)

benchmark: install
	rm -rf $(RESULTS) && mkdir -p $(RESULTS)
	$(BIN)/python benchmarks/floor.py --request-nodes $(REQUEST_NODES) --samples $(RESULTS)/samples.jsonl
	$(BIN)/python benchmarks/storm.py $(CLUSTER_OPTIONS) --samples $(RESULTS)/samples.jsonl $(ARGS)
	$(BIN)/python benchmarks/floor.py --request-nodes $(REQUEST_NODES) --static > $(RESULTS)/static-probe.txt
	$(BIN)/python benchmarks/storm.py $(CLUSTER_OPTIONS) --static >> $(RESULTS)/static-probe.txt
	$(BIN)/python benchmarks/storm.py $(CLUSTER_OPTIONS) --static --plain --task-duration 3000 --warm-up 0 \
		--grace default --count 30 > $(RESULTS)/default-grace.txt
	$(BIN)/python benchmarks/floor.py $(HEAVY_OPTIONS) --samples $(RESULTS)/samples.jsonl
	$(BIN)/python benchmarks/heavy_storm.py $(HEAVY_OPTIONS) $(HEAVY_ARGS) --samples $(RESULTS)/samples.jsonl
	$(BIN)/python benchmarks/shift.py --nodes $(NODES) --request-nodes $(REQUEST_NODES) > $(RESULTS)/shift.txt
	$(BIN)/python benchmarks/tail.py $(CLUSTER_OPTIONS) --samples $(RESULTS)/samples.jsonl
	$(BIN)/python benchmarks/urgent_interfaces.py $(CLUSTER_OPTIONS) --samples $(RESULTS)/samples.jsonl
	$(BIN)/python benchmarks/waste.py equal $(CLUSTER_OPTIONS) > $(RESULTS)/waste.txt
	-$(BIN)/python benchmarks/slurm_preemption.py $(CLUSTER_OPTIONS) --samples $(RESULTS)/samples.jsonl
	-$(BIN)/python benchmarks/slurm_heavy_storm.py $(HEAVY_OPTIONS) --samples $(RESULTS)/samples.jsonl
	-$(BIN)/python benchmarks/slurm_transfer.py $(CLUSTER_OPTIONS) --samples $(RESULTS)/samples.jsonl
	@$(BIN)/python benchmarks/report.py $(RESULTS)/samples.jsonl
	@tail -n +1 $(RESULTS)/*.txt

check-install:
	PYTHON=$(PYTHON) bash .ci/check-install
