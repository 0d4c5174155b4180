# `doctor` accepted a wall-clock offset of 5 s, where the manual demands 0.5 s

- **Found by** a reading of the code.
- **Cause.** It took one Date header, which has a resolution of 1 s, and its limit was set far above that.
- **Fix.** It samples the header every 0.1 s until the offset is proven within 0.5 s, or for 1 s, and warns if the offset is proven larger.
- **Cost.** Up to 1 s for each scheduler.
- **Test.** `tests/cluster/test_wall_clock.py::test_doctor_warns_of_an_offset_above_half_a_second`.
