"""What can go wrong."""


class MeshError(Exception):
    """The base of this package's errors."""


class SpectrumError(MeshError, ValueError):
    """A spectrum or a file of spectra cannot be searched."""


class Rejected(MeshError):
    """The gateway will not serve this request; the message says what to change."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(f"{detail} (HTTP {status})")
        self.status = status
        self._detail = detail

    def __reduce__(self) -> tuple[object, ...]:
        """`multiprocessing` pickles a worker's error, and makes it anew in the parent."""
        return type(self), (self.status, self._detail), vars(self)


class Unavailable(MeshError):
    """No gateway answered before patience ran out."""


class BudgetWarning(UserWarning):
    """The run needs more than is left of today's budget at some lab, which will decline the rest."""


class PartialAnswerWarning(UserWarning):
    """Some labs were not searched."""


class UnevenCoverageWarning(UserWarning):
    """Deposits were added or retired during a run, so not all of its spectra were searched against the same."""
