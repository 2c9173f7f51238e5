"""Rewrites that do not depend on how rows are partitioned, one per module."""
