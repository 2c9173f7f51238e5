"""Lets the outputs of a script with several COPY statements, the members of its sink, share their work."""
