"""Pickle hashes a key in a reference cycle before its attributes are loaded. Some containers cannot be rebuilt."""

import pickle

import pytest

from partita.model.errors import PermanentTaskError
from tests.api.test_local_modules import store_function
from tests.api.test_stored_classes import NODES


@pytest.mark.xfail(strict=True, raises=PermanentTaskError, reason="the container is immutable or has lost a key")
@pytest.mark.parametrize("container", ["frozenset({nodes[1]})", "{nodes[1], nodes[2]}"])
def test_container_in_a_reference_cycle_is_loaded(tmp_path, container):
    definitions = f"{NODES}nodes[1].child = nodes[2]; nodes[2].peers = {container}"
    assert pickle.loads(store_function(tmp_path, {}, definitions, "lambda: Node(1) in nodes[2].peers"))()
