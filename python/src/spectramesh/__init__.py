"""Search MS/MS spectra across the labs of a SpectraMesh."""

from .answer import Answer, Coverage, Hit, Result
from .client import Client
from .context import ContextCount
from .errors import BudgetWarning, MeshError, PartialAnswerWarning, Rejected, SpectrumError, Unavailable, UnevenCoverageWarning
from .identification import Identifications, Match
from .lookup import Lookup, ProteinLookup, ProteinPeptide, SequenceLookup
from .sightings import Sighting, Sightings, SightingsResult
from .spectra import Spectrum
from .study import MergedStudy, Study, merge
from .variants import Variant, Variants

__all__ = [
    "Answer",
    "BudgetWarning",
    "Client",
    "ContextCount",
    "Coverage",
    "Hit",
    "Identifications",
    "Lookup",
    "Match",
    "MergedStudy",
    "MeshError",
    "PartialAnswerWarning",
    "ProteinLookup",
    "ProteinPeptide",
    "Rejected",
    "Result",
    "SequenceLookup",
    "Sighting",
    "Sightings",
    "SightingsResult",
    "Spectrum",
    "SpectrumError",
    "Study",
    "Unavailable",
    "UnevenCoverageWarning",
    "Variant",
    "Variants",
    "merge",
]
