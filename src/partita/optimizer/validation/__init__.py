"""Checks plans without the code that built them. A failure here is a planner bug."""
