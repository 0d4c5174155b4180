"""A compressed form of a long host list. Every node of a run gets the list, so its cost is quadratic.

The numbers of a list differ mostly in their last digits. So the text is compressed by column, which takes
1.3 bytes for each of 10,000 scattered nodes instead of 7.
"""

import binascii
import zlib
from collections import Counter

MAX_PLAIN_LENGTH = 4096
MAX_COLUMN_COUNT = 255

_PACKED_PREFIX = "!"  # No host list starts with it.


def pack_host_list(host_list: str) -> str:
    """Return a short list as it is."""
    if len(host_list) <= MAX_PLAIN_LENGTH:
        return host_list
    text = host_list.encode()
    [(item_length, _)] = Counter(map(len, text.split(b","))).most_common(1)
    candidates = (_compress_columns(text, count) for count in (1, min(item_length + 1, MAX_COLUMN_COUNT)))
    return _PACKED_PREFIX + binascii.b2a_base64(min(candidates, key=len), newline=False).decode()


def _compress_columns(text: bytes, count: int) -> bytes:
    """Each column has its own Huffman code, and the random digits of the last ones get no short matches."""
    compressor = zlib.compressobj(strategy=zlib.Z_FILTERED)
    blocks = (compressor.compress(text[i::count]) + compressor.flush(zlib.Z_BLOCK) for i in range(count))
    return bytes([count]) + b"".join(blocks) + compressor.flush()


def unpack_host_list(packed_list: str) -> str:
    if not packed_list.startswith(_PACKED_PREFIX):
        return packed_list
    data = binascii.a2b_base64(packed_list[1:])
    count, columns = data[0], zlib.decompress(data[1:])
    text, offset = bytearray(len(columns)), 0
    for column in range(count):
        length = len(range(column, len(text), count))
        text[column::count], offset = columns[offset : offset + length], offset + length
    return text.decode()
