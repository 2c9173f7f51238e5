PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed

.PHONY: install demo test test-fast lint

install: $(INSTALLED)

$(INSTALLED): pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable '.[dev]'
	$(BIN)/python -m compileall -q src
	touch $@

demo: $(INSTALLED)
	$(BIN)/python -m examples.demo

test: $(INSTALLED)
	$(BIN)/python -m pytest --numprocesses $$(nproc) --maxprocesses 12 --dist worksteal

# The packages with the cheapest tests, without their slowest files.
FAST_TESTS := $(addprefix tests/,chaos control duckdb_adapter files formats optimizer storage worker)
SLOW_FILES := formats/test_csv_random_files formats/test_multiline_csv optimizer/test_null_join_keys storage/test_stored_format

test-fast: $(INSTALLED)
	$(BIN)/python -m pytest --numprocesses $$(nproc) --maxprocesses 12 --dist worksteal $(FAST_TESTS) \
		$(SLOW_FILES:%=--ignore tests/%.py)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
