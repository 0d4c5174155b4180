import os

from aetcd import rpc

from nodelease.store.wal import read_disk_state


async def test_position_omits_a_torn_entry(single_store):
    marker, data_directory = os.urandom(4096), single_store.directory / "a"
    async with single_store.create_client() as client:
        await client.put("zeros", bytes(4096))  # Looks torn, but has the right checksum.
        channel = client.channels[0]  # A hedged call could add a second entry.
        await channel.kv.Put(rpc.PutRequest(key=b"torn", value=marker))
        index = (await channel.get_status(60)).raftIndex
        await channel.kv.Range(rpc.RangeRequest(key=b"torn"))  # Returns after the entry is written.
    single_store.kill_members("a")
    assert read_disk_state(data_directory).position[1] >= index
    (path,) = data_directory.glob("member/wal/*.wal")
    with path.open("r+b") as file:
        file.seek((file.read(2**20).rindex(marker) // 512 + 1) * 512)
        file.write(bytes(512))
    assert read_disk_state(data_directory).position[1] < index
