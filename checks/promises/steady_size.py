"""Labs that grew would outgrow the limit within an episode. So curators withdraw as many spectra as they add, beginning with ballast."""
from . import data
from .spans import NEVER

PIECES, MOST_DRIFT = 16, 0.15


def ballast(seed, lab, spectra):
    """The names of the deposits that hold four fifths of a lab's first spectra."""
    return [f"{seed}.{lab}.ballast{piece}.bulk{spectra // 20}" for piece in range(PIECES)]


class Scale:
    """Weighs what one curator holds."""

    def __init__(self, pieces):
        self.pieces, self.abandoned = pieces, 0
        sizes = [receipt["spectra"] for _, receipt in pieces]
        self.most = sum(sizes) + sizes[0] / 2 if pieces else NEVER

    def surplus(self, saved):
        """Takes out the deposit that must go, if one must."""
        if saved and self.abandoned + sum(receipt["spectra"] for _, receipt in self.pieces + saved) > self.most:
            source = self.pieces or saved
            return source.pop(max(range(len(source)), key=lambda place: source[place][1]["spectra"]))


def sizes(h):
    """The mesh's live spectra after each episode, as a share of those when the limit was first measured."""
    spans = [(h.first_sent[name], h.removed[lab].get(number, NEVER), data.spectra(name)) for (lab, number), name in h.names.items()]
    first, *later = (sum(spectra for start, end, spectra in spans if start < each["at"] < end) for each in h.of("limit")[:1] + h.of("episode"))
    return [round(size / first, 2) for size in later]


def gaps(h, shares):
    if h.layout.get("has_steady_size") and any(abs(share - 1) > MOST_DRIFT for share in shares):
        yield f"the labs did not keep the size at which the limit was measured: {shares}"
