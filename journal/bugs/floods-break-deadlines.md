# Floods of handshakes, of calls without a token or of urgent requests broke deadlines

**Found by** a reading of the overload tests, and then shown on a site of 4 nodes.

**Symptom.** Requests with a deadline of 3 s were `unavailable` under calls without a token on 1,500 connections, and under a flood of
handshakes, which also used all 20,000 descriptors of the leader. Under urgent requests on 1,500 connections they took 1.2 to 1.7 s.

**Cause.** Those calls passed no admission, so each iteration of the event loop served every connection, and a request needs dozens of
iterations. The handshakes of all hosts shared one queue without a bound.

**Fix.** Every HTTP server starts at most 8 calls of one user in an iteration, and 8 of all callers without a token. A user's urgent requests
have their own 8. A handshake ranks by the open ones of its host. From 512 on it ranks last, and while the host's handshakes fail, 50 start a second.
Once 4,096 are open, or an eighth of the descriptors, a host with 8 loses its further connections. Requests then took 0.2 to 0.3 s under calls
without a token, and 0.8 s under urgent requests.

The backlog of urgent requests was ordered by deadline alone, so by the code a flood with early deadlines preceded every other request of its
priority. Users now alternate there, and deadlines order only one user's requests (`tests/scheduler/test_urgent_intake.py`).

**Failed attempts.** The order and the bound alone left the requests `unavailable`: busy handshake threads take the GIL at each system call of the
loop. Pacing while the backlog is nearly full did not hold through a flood's pauses, and would slow thousands of agents behind one address.

**Cost.** Peers that share an address and exceed the bound dial again.

**Open.** A new connection from the flood's own address is refused too. Connections that arrive faster than the loop closes them fill the kernel's
queue: an unthrottled flood from 4 addresses still made most requests `unavailable`, on a machine with a load of 80 to 150 on 32 cores.

**Tests.** `access/calls_without_token_stall_leader` and `access/handshakes_stall_leader`, which fail on 0.4.0, `tests/api/test_call_pacing.py`, and
`test_flood_of_handshakes_is_bounded_and_keeps_no_peer_out`, whose second case is expected to fail.
