# A reserved request is refused before another user's GPU reservation (open)

- **Found by** an independent test of the scheduler's fixes: random requests in the simulator. It was not run on a real cluster.
- **Likely cause.** A plain reservation is booked on GPU nodes until another user's GPU reservation starts, and on plain nodes
  later. It has its count at all times, but a request that spans the change needs the same nodes throughout.
- **Not fixed, and no fix was tried.**
- **Test.** `test_reserved_request_is_granted_before_another_users_gpu_reservation` in `tests/scheduler/test_scarce_reservations.py`.
