import random
import re
import subprocess
from pathlib import Path
from unittest.mock import Mock

import pytest

from nodelease.program_lookup import explain_missing_program
from nodelease.shared_libraries import explain_missing_library


def explain_program(path, **variables):
    return explain_missing_program(
        str(path), "/", "", lambda path: explain_missing_library(path, "/", variables)
    )


def compile_file(path, source, *options):
    path.parent.mkdir(parents=True, exist_ok=True)
    options += ("-shared", "-fPIC", f"-Wl,-soname,{path.name}") if path.suffix == ".so" else ()
    subprocess.run(["gcc", "-xc", "-", "-o", path, *options], input=source, text=True, check=True)
    return path


def compile_inner_library(directory, version):
    directory.mkdir(parents=True, exist_ok=True)
    (map_path := directory / "versions.map").write_text(f"{version} {{ global: inner; }};")
    return compile_file(
        directory / "libinner.so", "int inner() { return 0; }", f"-Wl,--version-script={map_path}"
    )


def test_program_without_its_shared_library_is_reported(tmp_path):
    path = tmp_path / "program"
    path.write_bytes(Path("/bin/true").read_bytes().replace(b"libc.so.6", b"libZ.so.6"))
    path.chmod(0o755)
    assert "lacks the shared library libZ.so.6" in explain_program(path)
    libc_path = re.search(r"\S+/libc.so.6", Path("/proc/self/maps").read_text())[0]
    (tmp_path / "libZ.so.6").symlink_to(libc_path)
    assert explain_program(path, LD_LIBRARY_PATH=str(tmp_path)) is None
    (tmp_path / "libZ.so.6").unlink()
    assert "libZ.so.6" in explain_program(path, LD_LIBRARY_PATH=str(tmp_path))


@pytest.mark.parametrize("tags", ["enable-new-dtags", "disable-new-dtags"], ids=["runpath", "rpath"])
@pytest.mark.parametrize(
    "search_path", ["$ORIGIN/outer", "${ORIGIN}/outer:$ORIGIN/new", "$ORIGIN/outer:$ORIGIN/old"]
)
def test_search_agrees_with_the_loader(tmp_path, tags, search_path):
    inner_path = compile_inner_library(tmp_path / "new", "V2")
    compile_inner_library(tmp_path / "old", "V1")
    compile_inner_library(tmp_path / "variants/glibc-hwcaps/x86-64-v2", "V2")
    source = "int inner(); int outer() { return inner(); }"
    outer_path = compile_file(tmp_path / "outer/libouter.so", source, "-xnone", inner_path)
    options = f"-Wl,--{tags},-rpath,{search_path},-rpath-link,{inner_path.parent}"
    source = "int outer(); int main() { return outer(); }"
    program_path = compile_file(tmp_path / "program", source, options, "-xnone", outer_path)
    (link_path := tmp_path / "old/link").symlink_to(program_path)
    environments = [
        {},
        *({"LD_LIBRARY_PATH": f"/absent;{tmp_path}/{name}"} for name in ("new", "old")),
        *({"LD_PRELOAD": f"{tmp_path}/{name}/libinner.so"} for name in ("new", "old", "absent")),
    ]
    for variables in environments:
        has_failed = subprocess.run([link_path], env=variables, capture_output=True).returncode != 0
        assert bool(explain_program(link_path, **variables)) == has_failed, variables
    for name in ("variants", "$LIB"):  # The result depends on the CPU, or on the loader's build.
        if "old" not in search_path:
            assert explain_program(link_path, LD_LIBRARY_PATH=f"{tmp_path}/{name}") is None


def test_audit_library_of_a_program_does_not_run(tmp_path):
    marker_path = tmp_path / "marker"
    source = (
        f'#include <fcntl.h>\nint la_version(int version) {{ creat("{marker_path}", 0600); return version; }}'
    )
    library_path = compile_file(tmp_path / "libaudit.so", source)
    program_path = compile_file(
        tmp_path / "program", "int main() { return 0; }", f"-Wl,--audit,{library_path}"
    )
    assert explain_program(program_path) is None and not marker_path.exists()
    subprocess.run([program_path], check=True)
    assert marker_path.exists()


def test_search_ends_in_a_directory_whose_variants_link_to_itself(tmp_path):
    (path := tmp_path / "program").write_bytes(
        Path("/bin/true").read_bytes().replace(b"libc.so.6", b"libZ.so.6")
    )
    for index in range(1000):
        (tmp_path / f"x86-64-v{index}").symlink_to(".")
    assert explain_missing_library(str(path), "/", {"LD_LIBRARY_PATH": str(tmp_path)}) is None


@pytest.mark.parametrize(("spelling_count", "is_certain"), [(1, True), (101, False)])
def test_search_lists_a_bounded_number_of_names(tmp_path, spelling_count, is_certain):
    (path := tmp_path / "program").write_bytes(
        Path("/bin/true").read_bytes().replace(b"libc.so.6", b"libZ.so.6")
    )
    for index in range(1000):
        (tmp_path / str(index)).touch()
    search_path = ":".join(str(tmp_path) + "/." * index for index in range(spelling_count))
    assert bool(explain_missing_library(str(path), "/", {"LD_LIBRARY_PATH": search_path})) == is_certain


def test_damaged_program_raises_no_exception(tmp_path):
    data, generator, errors = Path("/bin/true").read_bytes(), random.Random(0), set()
    for index in range(300):
        damaged = bytearray(data[: generator.choice([len(data), generator.randrange(len(data))])])
        for _ in range(20):
            damaged[generator.randrange(min(len(damaged), 4096))] = generator.choice([0, 1, 127, 255])
        (path := tmp_path / str(index)).write_bytes(damaged)
        errors.add(explain_missing_library(str(path), "/", {}))
    assert None in errors and len(errors) > 1


def test_interpreter_without_its_loader_is_reported(tmp_path):
    (tmp_path / "shell").write_bytes(Path("/bin/true").read_bytes().replace(b"/ld-linux", b"/ld-absnt"))
    (tmp_path / "script").write_text(f"#!{tmp_path}/shell\n")
    for path in tmp_path.iterdir():
        path.chmod(0o755)
    assert "lacks its dynamic loader" in explain_program(tmp_path / "script")


def test_working_directory_below_an_inaccessible_directory_is_reported(monkeypatch):
    monkeypatch.setattr("nodelease.program_lookup._read_mode", Mock(side_effect=PermissionError))
    assert "cannot enter" in explain_missing_program("/bin/true", "/private/work", "")


@pytest.mark.xfail(strict=True, raises=OSError, reason="the lookup skips only absent and forbidden entries")
def test_lookup_skips_a_path_entry_that_gives_an_error(tmp_path):
    (tmp_path / "loop").symlink_to("loop")
    assert explain_missing_program("true", "/", f"{tmp_path}/loop:/bin") is None
