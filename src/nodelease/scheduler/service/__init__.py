"""The I/O around the scheduler's state machine: election, commits, connections and clocks."""
