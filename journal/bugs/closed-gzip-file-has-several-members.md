# A gzip file that calls wrote and closed had several members

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** With a file of mode `w+b`, `zlib.decompress` returned only the first call's rows.
- **Cause:** The fix of `open-gzip-file-lacks-trailer.md` overwrote a trailer only in a `BufferedWriter`.
- **Fix:** It does so in the other plain file objects too.
- **Cost:** A pipe and append mode still have a member for each call. With one short row for each, the file can exceed
  the uncompressed size.
- **Tests:** `tests/reproductions/clients/closed_gzip_file_has_several_members.py`.
