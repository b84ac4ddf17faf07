"""Exceptions. An invalid argument raises the built-in ValueError."""


class AttestlogError(Exception):
    """The base class. No exception is an outcome: none shows that an id did not move money."""


class VerificationError(AttestlogError):
    """Data is malformed, or does not prove what it claims."""


class UnconfirmedError(VerificationError):
    """A proof is well formed, but keys that have since retired could have forged it."""


class LogDivergedError(AttestlogError):
    """A certified block contradicts what a follower has delivered: the cluster was restored from an older backup."""


class UnavailableError(AttestlogError):
    """No server returned a verifiable reply before the timeout."""


class RequestError(AttestlogError):
    """Servers refused the request with a 4xx status that a retry does not change. This is not a proof."""

    def __init__(self, message: str, status_code: int = 0) -> None:
        super().__init__(message)
        self.status_code = status_code
