"""Child processes of a replica that hold its connections to agents.

The replica passes an agent's socket to a gateway, which verifies the certificate. A gateway forwards a
changed report, and the answer to a message, at once. Of any other report it forwards only the clock fields,
in batches, and the replica restores the rest. The delay can only make a time earlier. The replica replaces a
gateway that exits or is silent, and a leader then resigns, because a follower still reaches those agents.
"""
