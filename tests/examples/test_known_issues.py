"""The known issues agree with the reproductions that are expected to fail."""

import re

from tests.documentation import ROOT
from tests.reproductions.catalog import list_open_bugs, list_scripts


def test_known_issues_list_exactly_the_open_reproductions():
    text = (ROOT / "docs/known-issues.md").read_text()
    listed_names = re.findall(r"\(\.\./tests/reproductions/(\w+/\w+)\.py\)", text)
    assert sorted(listed_names) == sorted(list_open_bugs())
    assert set(listed_names) <= set(list_scripts())
