"""The code in the manual, for tests that run it as it is written."""

import re
import subprocess
import sys
import textwrap
from pathlib import Path

ROOT = Path(__file__).parents[1]


def read_code_blocks(page, language):
    """`page` is relative to the repository."""
    pattern = rf"^ *```{language}\n(.*?)^ *```$"
    blocks = re.findall(pattern, (ROOT / page).read_text(), re.DOTALL | re.MULTILINE)
    return [textwrap.dedent(block) for block in blocks]


def find_code_block(page, language, text):
    """Return the only block that contains `text`."""
    (block,) = (block for block in read_code_blocks(page, language) if text in block)
    return block


def run_script(*parts):
    """Run `parts` as one file in the working directory, and return its standard output."""
    path = Path("script.py")
    path.write_text("\n".join(map(textwrap.dedent, parts)))
    result = subprocess.run([sys.executable, path], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout
