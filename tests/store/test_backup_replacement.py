import pytest

from nodelease.protocol.errors import NodeleaseError
from nodelease.store.backup import create_site_backup
from tests.store.test_backup import create_archived_backup


async def test_failed_archive_copy_keeps_the_previous_backup(single_store, tmp_path):
    config = await create_archived_backup(single_store, tmp_path, "store.db")
    previous_data = (path := tmp_path / "store.db").read_bytes()
    unmounted_directory = (tmp_path / "archive").rename(tmp_path / "unmounted")
    (tmp_path / "archive").mkdir()
    async with single_store.create_client() as client:
        await client.put("later", b"value")
        with pytest.raises(NodeleaseError, match=r"incomplete.*not mounted"):
            await create_site_backup(config, client, path)
        assert path.read_bytes() == previous_data
        unmounted_directory.replace(tmp_path / "archive")
        await create_site_backup(config, client, path)
    assert path.read_bytes() != previous_data
