"""Child processes of a replica, each with the connections of some agents in an `AgentTable`.

The replica passes an agent's socket to a gateway, which verifies the certificate. The replica replaces a
gateway that exits or is silent, and a leader then resigns, because a follower still reaches those agents.
"""
