PYTHON ?= python3
BIN := .venv/bin

.PHONY: install demo test test-release lint benchmark benchmark-scale

# An editable install has no bytecode, and with PYTHONDONTWRITEBYTECODE every process would compile it again.
install: .venv/installed
	@$(BIN)/python -m compileall -q src
	@$(BIN)/python -c 'from nodelease.store.binary import find_etcd; find_etcd()'

.venv/installed: pyproject.toml constraints.txt
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "set PYTHON to Python 3.11 or later")'
	$(PYTHON) -m venv .venv
	@# Unlike --constraint, the variable also reaches the environment in which pip builds.
	PIP_CONSTRAINT=constraints.txt $(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	@# A test reads only its data files.
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --no-deps etspy
	@# It excludes the current psutil, which only its local executor uses.
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --no-deps psij-python pystache
	touch $@

demo: install
	$(BIN)/nodelease demo $(ARGS)

# tests/README.md describes the suites. `ci` and `release` need what .ci/run sets up.
SUITE ?= quick
test: install
	$(BIN)/pytest --suite $(SUITE) --numprocesses auto --dist loadgroup $(ARGS)

test-release:
	bash .ci/run release $(ARGS)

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
	-$(BIN)/python benchmarks/slurm_preemption.py $(CLUSTER_OPTIONS) --samples $(RESULTS)/samples.jsonl
	-$(BIN)/python benchmarks/slurm_heavy_storm.py $(HEAVY_OPTIONS) --samples $(RESULTS)/samples.jsonl
	-$(BIN)/python benchmarks/slurm_transfer.py $(CLUSTER_OPTIONS) --samples $(RESULTS)/samples.jsonl
	@$(BIN)/python benchmarks/report.py $(RESULTS)/samples.jsonl
	@tail -n +1 $(RESULTS)/*.txt

# About 20 minutes on 32 cores with 64 GB. ARGS=--help lists the options for a smaller machine.
benchmark-scale: install
	$(BIN)/python benchmarks/size_targets.py $(ARGS)
