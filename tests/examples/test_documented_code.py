"""The manual's commands and code blocks. tests/peers has those of docs/integrations.md."""

import re
import shlex
import sys
import textwrap
from pathlib import Path
from typing import get_args

import msgspec
import pytest
import typer

from nodelease import Client
from nodelease.cli.common import COMMAND_LINE
from nodelease.cli.main import NOUNS, import_application
from nodelease.config import Section, SiteConfig, load_site_config
from tests.documentation import ROOT, find_code_block, read_code_blocks, run_script

PAGES = ["README.md", *sorted(f"docs/{path.name}" for path in ROOT.glob("docs/*.md"))]


def list_command_lines():
    texts = [block for page in PAGES for block in read_code_blocks(page, "sh")]
    texts += [
        path.read_text() for path in sorted([*ROOT.glob("examples/*.py"), *ROOT.glob("deploy/*.service")])
    ]
    pattern = r"^(?:exec |ExecStart=\S+/)?nodelease (.*?)(?: &&.*| \$NODELEASE_\w+)?$"
    return [line for text in texts for line in re.findall(pattern, text.replace("\\\n", ""), re.MULTILINE)]


def test_command_lines_have_known_options_and_every_required_one():
    groups = {noun: typer.main.get_group(import_application(noun)) for noun in NOUNS}
    lines = list_command_lines()
    assert len(lines) > 40
    for line in lines:
        noun, *arguments = shlex.split(re.sub(r"\$\w+", "1", line), comments=True)
        arguments = [argument for argument in arguments if argument != "--json"]  # Every command takes it.
        COMMAND_LINE.set([noun, *arguments])
        verbs = groups[noun].commands
        if arguments and arguments[0] in verbs:
            command = verbs[arguments.pop(0)]
        else:
            (command,) = verbs.values()
        try:
            command.make_context(noun, arguments)
        except typer.TyperException as error:
            pytest.fail(f"nodelease {line}: {error.format_message()}")


@pytest.mark.parametrize(("page", "table"), [("docs/administration.md", "hook"), ("docs/slurm.md", "pool")])
def test_site_table_loads(tmp_path, page, table):
    path = tmp_path / "site.toml"
    path.write_text((ROOT / "deploy/site.toml").read_text() + find_code_block(page, "toml", f"[{table}]"))
    assert getattr(load_site_config(path), table)


def test_every_configuration_key_is_documented():
    def list_keys(key_type):
        if isinstance(key_type, type) and issubclass(key_type, Section):
            fields = msgspec.structs.fields(key_type)
            return [key for field in fields for key in list_keys(field.type) or [field.name]]
        return [key for argument in get_args(key_type) for key in list_keys(argument)]

    text = (ROOT / "docs/configuration.md").read_text()
    keys = list_keys(SiteConfig)
    assert {"store_quota_mb", "node_lease_s", "partition", "retry_interval_s"} <= set(keys)
    assert [key for key in keys if f"`{key}`" not in text] == []


def test_python_blocks(start_default_cluster):
    """The blocks run with their pilots reduced to the cluster's size."""
    start_default_cluster(3, 100)
    block = find_code_block("docs/api.md", "python", "request_urgent").replace("nodes=8", "nodes=3")
    assert re.fullmatch(r".*node0003.* succeeded\n.*'succeeded': 100\b.*\n", run_script(block))

    block = textwrap.indent(find_code_block("docs/api.md", "python", "AsyncClient"), "    ")
    imports = "import asyncio\nfrom nodelease import AsyncClient"
    output = run_script(
        imports, f"async def main():\n{block}    return summary", "print(asyncio.run(main()))"
    )
    assert "'succeeded': 200" in output

    with Client() as client:
        client.stop_pilot("tomo")
    definitions = "sinograms = [-1, -2]\nreconstruct_slice, stack_slices = abs, sum"
    block = find_code_block("docs/workflows.md", "python", "Executor").replace('"fits", 8', '"fits", 3')
    assert run_script(definitions, block, "print(volume)") == "3\n"

    with Client() as client:
        client.stop_pilot("fits")
    Path("worker").symlink_to(sys.executable)
    Path("idle.py").write_text("import signal; signal.pause()")
    block = find_code_block("docs/integrations.md", "python", "Allocation").replace(
        '"mine", 100', '"mine", 3'
    )
    block = block.replace("...", "worker_id = allocation.wait_for_workers(3)[0].id; print(worker_id)")
    assert run_script("address, stop_dispatching_to = 'idle.py', print", block) in ("1\n", "2\n", "3\n")


def test_links_have_targets():
    pages = ["CHANGELOG.md", "tests/README.md", "benchmarks/README.md", *ROOT.glob("journal/*.md")]
    for page in [*PAGES, *pages]:
        for name, anchor in re.findall(r"\]\((?!https:)([^)#]*)#?([^)]*)\)", (ROOT / page).read_text()):
            path = (ROOT / page).parent / name if name else ROOT / page
            assert path.exists(), (page, name)
            if anchor:
                headings = re.findall(r"^#+ (.*)", path.read_text().lower(), re.MULTILINE)
                anchors = [re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings]
                assert anchor in anchors, (page, name)
