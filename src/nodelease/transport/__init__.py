"""Framed message connections over mutual TLS."""
