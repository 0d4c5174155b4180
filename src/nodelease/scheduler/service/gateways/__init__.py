"""Child processes of a replica that hold its connections to agents. docs/scale.md describes them."""
