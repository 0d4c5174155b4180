import pytest


@pytest.fixture
def format_jobs():
    def format_lines(jobs, status=1):
        """Return the SWF lines of (submit time, run time, processors, requested time) tuples."""
        return "".join(
            f"{number} {submit} 0 {run} {count} -1 -1 {count} {requested} -1 {status} -1 -1 -1 -1 -1 -1 -1\n"
            for number, (submit, run, count, requested) in enumerate(jobs, 1)
        )

    return format_lines
