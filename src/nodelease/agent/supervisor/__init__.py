"""The supervisor process, which starts and reaps the commands of every grant."""
