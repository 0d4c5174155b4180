"""Messages, identifiers and errors that the processes of a cluster share."""
