# Compressed bodies stall leader

- **Found by:** an independent test of 0.4.0.
- **How it showed:** Compressed bodies pass the limits on size, so small calls stall the leader, even without a token.
- **Cause:** aiohttp decompressed bodies before any limit applied.
- **Fix:** Decompression is off, and a `Content-Encoding` is refused.
- **Cost:** HTTP clients must send bodies uncompressed.
- **Tests:** `tests/reproductions/access/compressed_bodies_stall_leader.py`.
