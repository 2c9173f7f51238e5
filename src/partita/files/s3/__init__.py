"""The backend for s3:// URLs. obstore is imported at the first request."""
