"""Result directories: their creation on a node, and their publication by a pilot or a client."""
