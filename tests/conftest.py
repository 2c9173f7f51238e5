import signal


def pytest_configure() -> None:
    """A shell's background job ignores SIGINT, which the commands that the tests interrupt would inherit."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, signal.default_int_handler)
