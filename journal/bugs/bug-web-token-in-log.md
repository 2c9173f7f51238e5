# A malformed request put the web token into the driver's log

**Status: fixed. Found by** a tester (a model).

**Symptom.** A request line that aiohttp could not parse was logged with its query string.

**Cause.** The parser's exception quotes the line.

**Fix.** The web server's logger drops those exceptions. The client still gets status 400.

**Test.** `test_malformed_request_does_not_log_the_token` in `tests/web/test_http.py`.
