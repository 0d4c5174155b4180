# Reload, and the revocation of a certificate

## Problem

SIGHUP killed a scheduler or an agent, and an agent's restart fails its runs. So a new hook, a moved head machine or a rotation meant
draining the cluster, and revoking one certificate took three restarts of every daemon.

## Who reads the file

| Option | Result |
| --- | --- |
| The parent forwards SIGHUP, and each child reads `site.toml` | A pilot needs 0.75 s to install its handler, and dies before that. Worse, a pilot that starts while the file is invalid fails, so an invalid reload would change something |
| The parent writes a validated copy | It needs a writable run directory, and still the signal |
| **The parent sends each accepted state on the child's standard input** | Chosen. The same line carries the revocations to the gateways, which have no client of the store |

Keys are reloaded only if they are listed, so a new key needs a restart until someone has thought about it. Timeouts are not listed: the
proofs that a silent node's processes are dead depend on all daemons having the same ones.

## Certificates

OpenSSL can load another certificate into a context, but cannot remove an authority from it, which the stage `retire` needs. Passing a
getter to the dozen holders of a context would have touched aiohttp's connectors too. Both event loops and `TlsLayer` call only `wrap_bio`,
so a context's `wrap_bio` is replaced by that of a new one. A handshake in memory validates the files first, which finds a foreign or an
expired certificate, where loading finds only a damaged one.

gRPC cannot change a channel's credentials, and closing a channel cancels the tasks that watch on it. The former channel therefore stays
open, at one idle connection for each change. etcd's members are still restarted at each stage.

An open connection outlasts a change of its replica's address. Closing it would have cut an agent off from a leader that has not moved yet.

## Revocation

| Option | Result |
| --- | --- |
| A CRL in each `tls_directory` | It needs distribution and a reload, and leaves live connections open |
| Serial numbers in the store | The site directory has only the latest certificate of a name, and the API would need that directory |
| A name in the store | A machine that is enrolled again makes the stolen certificate valid again |
| **A name and a time in the store** | Chosen. The call returns after the next whole second, so that a certificate from after it is valid |

The same call drains the node in the ledger, which takes it from its pilot and also covers a new leader that has not polled yet. That seemed
to make a poll in pilots needless, but a pilot keeps its link to a former node for ten minutes, so they poll every 10 s.
A service host or a scheduler has a key of the store and could delete its own revocation, so only a rotation is final
for those.

A replica first read the revocations beside its campaign. With that read delayed, a revoked node that was not drained ran a job, and a restore
drops the drain. The first campaign now waits for the read.

## The outcome of a reload

SIGHUP returns nothing, so `systemctl reload` succeeded on an invalid file, and it ended a daemon that was still starting. A check of the file before the
signal cannot know which keys differ from the running daemon's. `site reload PID` therefore asks the daemon, on an abstract socket with both sides' credentials checked.
The caller's user id is the event's actor. The sender of SIGHUP would need `signalfd`, and so the signal blocked in each of gRPC's threads and unblocked in each child.
