"""One value for each scheduler replica. It has no guard and no checksum, because it decides nothing safe."""

from aetcd import rpc

from nodelease.store.client import StoreClient, create_put, get_prefix_range

PREFIX = "store/reports/"
CALL_TIMEOUT_S = 3.0


async def publish_report(client: StoreClient, name: str, value: bytes) -> None:
    request = rpc.TxnRequest(success=[create_put(f"{PREFIX}{name}".encode(), value)])
    await client.call("kv", "Txn", request, CALL_TIMEOUT_S)


async def fetch_reports(client: StoreClient) -> dict[str, bytes]:
    start, end = get_prefix_range(PREFIX)
    response = await client.call("kv", "Range", rpc.RangeRequest(key=start, range_end=end), CALL_TIMEOUT_S)
    return {entry.key[len(start) :].decode(errors="replace"): entry.value for entry in response.kvs}
