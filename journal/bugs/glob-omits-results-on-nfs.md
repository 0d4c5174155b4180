# A glob omitted published results on NFS

- **Found by:** The promise check, as [a dependent's ESTALE](dependent-gets-estale.md). That fix covered only the results in a task's `after`, on the
  node that wrote them.
- **Symptom:** `glob("DIR/*/rows")` returned 123 of 300 results, without an error.
- **Cause:** A kernel keeps one entry for each directory. If another machine has renamed it, a lookup must move that entry, and gives up with ESTALE
  while the former parent or the mount's rename lock is busy. A file may have several entries, so it has no such problem.
- **Fix:** On NFS the publisher links the files into a new tree of directories, and renames that. No other machine has an entry of those. It then
  deletes the attempt's tree. A receipt with the same inode in both shows a successor that only the deletion is left.
- **Result:** With Linux 6.1's NFS 4.2 server and two mounts, beside a process that changes the staging directory, a glob without any revalidation finds
  300 of 300 results. After a plain rename it still omits some.
- **Tests:** `tests/pilot/check_nfs.py`, and the two tests with `on_nfs` in `tests/pilot/test_write_once_results.py`. No cluster ran on NFS.

| Option | Verdict |
| --- | --- |
| `DIR/ID` is a symbolic link, and nothing moves | Not built. It takes constant time, but `cp -r`, `tar` and `find` then [silently miss the data](published-virtual-dataset-reads-zeros.md) |
| A private parent for each attempt | Not built. Its lock is free, but any rename between directories on that machine still holds the other |
| The node renames to a hidden name in `DIR`, and the publisher within `DIR` | Not built. `pathlib` matches that name, and it helps only the writing node |
| New directories, and a rename of each file | Not built. It halves the calls, but a crash leaves the result in two parts |
| **New directories, and hard links** | Chosen. The attempt stays complete until the result is |

## Cost

A publication on NFS now takes time in proportion to the result's files: a link and an unlink for each. Other file systems keep the rename. These are three
alternating runs in an emulated guest on a loaded host, so only the ratios mean something.

| Files | Rename | Links |
| --- | --- | --- |
| 1 | 32, 33, 43 ms | 67, 91, 105 ms |
| 100 | 55, 47, 32 ms | 479, 434, 546 ms |

A batch above 5 s is reported as a file system that has not answered, and is confirmed when it ends. A publisher that is killed leaves a `tmp.*` directory
among the attempts.

## Limits

The publisher falls back to the rename if it cannot link the files, and `task publish` always renames. So the nodes still look up their results, which also
serves older publishers. A program that walks `.attempts-PILOT` during the publication itself can still cache the new directories.
