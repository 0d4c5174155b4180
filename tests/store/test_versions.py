import contextlib

import pytest

from nodelease.deployment.doctor import check_machine
from nodelease.protocol.errors import InvalidInputError
from nodelease.store.binary import ETCD_VARIABLE
from nodelease.store.versions import VERSION_FILE_NAME, check_data_version, is_outdated, read_etcd_version
from tests.store.harness import WAIT_TIMEOUT_S


def select_mock_etcd(monkeypatch, directory, version):
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    monkeypatch.setenv(ETCD_VARIABLE, str(path))


def expect_error(expected_text):
    return (
        pytest.raises(InvalidInputError, match=expected_text) if expected_text else contextlib.nullcontext()
    )


@pytest.mark.parametrize(
    ("version", "expected_text"),
    [
        ("3.3.25", "version=3.3.25"),
        ("3.4.16", None),
        ("3.5.2", "version=3.5.2"),
        ("3.5.30", None),
        ("3.6.0-rc.1", None),
        ("", "prints no version"),
    ],
)
def test_unsafe_etcd_versions_are_refused(monkeypatch, tmp_path, version, expected_text):
    select_mock_etcd(monkeypatch, tmp_path, version)
    with expect_error(expected_text):
        assert read_etcd_version() == version


@pytest.mark.parametrize(
    ("data_version", "version", "expected_text"),
    [
        (None, "3.4.16", None),
        (None, "3.5.30", None),
        (None, "3.6.8", "is unknown"),
        ("3.4.16", "3.5.16", None),
        ("3.5.30", "3.4.16", None),  # etcd allows it until every member has 3.5, and then refuses it.
        ("3.5.26\r\n", "3.6.8", None),
        ("3.6.8", "3.7.0", None),
        ("3.5.16", "3.6.8", "3.5.26 or later"),
        ("3.4.16", "3.6.8", "one minor release"),
        ("3.6.8", "3.4.16", "one minor release"),
        ("latest", "3.6.8", "not a version"),
    ],
)
def test_release_must_follow_that_of_the_data(tmp_path, data_version, version, expected_text):
    if data_version is not None:
        (tmp_path / VERSION_FILE_NAME).write_text(data_version)
    with expect_error(expected_text):
        check_data_version(version, tmp_path)


def test_member_that_skips_a_release_does_not_start(store, monkeypatch, tmp_path):
    version = read_etcd_version()
    findings = [finding for finding in check_machine(store.config) if finding.check == "store a"]
    assert [("outdated" in finding.detail) for finding in findings] == [is_outdated(version)]
    assert is_outdated("3.4.45") and not is_outdated("3.5.28")

    select_mock_etcd(monkeypatch, tmp_path, "3.99.0")
    store.kill_members("a")
    for subject in (f"data_directory={tmp_path / 'a'}", "member b"):
        store.start_members("a")
        assert store.processes["a"].wait(WAIT_TIMEOUT_S) == 2
        assert f"{subject} has {version}" in store.read_log("a")
        store.erase_disk("a")
