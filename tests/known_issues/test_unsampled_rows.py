"""Open limits of the row ledger."""

import pytest

from tests.execution.fault_campaign import SCENARIOS, run_fault
from tests.support.planting import plant_fault, replace_row

UNSAMPLED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the sample checks a decoder's result")


@pytest.mark.parametrize("sampling", ["large", pytest.param("none", marks=UNSAMPLED)])
def test_row_that_is_replaced_before_the_first_digest_fails_the_job(sampling):
    def plant(patch):
        plant_fault(patch, "scan.decoded_digests.DecodedDigests.add_batches", replace_row, argument_index=1)

    assert run_fault(plant, *SCENARIOS["filter"], sampling).startswith("detected")
