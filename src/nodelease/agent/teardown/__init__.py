"""Shortens the time that killed tasks take to free their memory. See journal/heavy-victims.md."""
