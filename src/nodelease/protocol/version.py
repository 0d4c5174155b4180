"""The release. The package's metadata is built from it."""

VERSION = "0.6.0"
FEATURE_LEVEL = 1  # It rises with features that a daemon of the previous release would ignore. 0.5.0 has 0.
