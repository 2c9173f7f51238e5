"""Delta Lake tables: the log, deletion vectors, the commit of a version, and maintenance."""
