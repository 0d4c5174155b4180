"""The agent does not start with times that contradict each other."""

from pathlib import Path

import pytest

from nodelease.agent import deadlines


@pytest.mark.parametrize("name", ["RESUME_LEAD_S", "CLOSE_BATCH_S", "RANK_LOG_TIMEOUT_S"])
def test_time_that_contradicts_another_is_refused(name):
    source = Path(deadlines.__file__).read_text().replace(f"\n{name} = ", f"\n{name} = 10 * ")
    with pytest.raises(ValueError, match="must be less than"):
        exec(source, {})
