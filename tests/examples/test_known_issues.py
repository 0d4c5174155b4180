"""The known issues link exactly the tests that are expected to fail."""

import ast
import re

from tests.documentation import ROOT
from tests.reproductions.catalog import list_open_bugs, list_scripts

REPRODUCTION_RUNNER = "tests/reproductions/test_reproductions.py"  # It marks the scripts of open_bugs.txt.
TEST_LINK_PATTERN = r"\[Test\]\((\S+\.py)\)"


def read_known_issues():
    return (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]


def has_xfail(path):
    text = path.read_text()
    nodes = ast.walk(ast.parse(text)) if "xfail" in text else ()
    return any(isinstance(node, ast.Attribute) and node.attr == "xfail" for node in nodes)


def test_known_issues_link_exactly_the_files_with_an_expected_failure():
    linked_paths = set(re.findall(TEST_LINK_PATTERN, read_known_issues()))
    marked_paths = {str(path.relative_to(ROOT)) for path in ROOT.glob("tests/**/*.py") if has_xfail(path)}
    script_paths = {f"tests/reproductions/{name}.py" for name in list_open_bugs()}
    assert linked_paths == (marked_paths - {REPRODUCTION_RUNNER}) | script_paths
    assert set(list_open_bugs()) <= set(list_scripts())


def test_every_known_issue_links_its_test():
    issues = read_known_issues().split("\n- ")[1:]
    assert issues
    assert [issue for issue in issues if not re.search(TEST_LINK_PATTERN, issue.split("\n\n")[0])] == []
