# The disk monitor ignored reloads

An independent test of the operator's tools rotated the certificates by reloads. A slow disk of the store was then neither reported nor avoided.

The monitor built its TLS context and its list of members once, and hid each failed handshake. Its context is now one of those that a reload replaces, and it gets each new configuration. It costs nothing.

Test: `test_session_uses_the_certificates_of_a_reload` in `tests/store/test_disk_metrics.py`.
