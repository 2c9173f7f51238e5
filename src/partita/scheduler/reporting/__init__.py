"""The status and timeline of a run."""
