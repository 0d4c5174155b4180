"""The replicated store: the etcd client, fenced writers, the election and the members' start gate."""
