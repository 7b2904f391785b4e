"""The inputs of a search for variants, and its outcome."""
import csv


def proteins_of(peptides):
    """A FASTA file with one protein around each peptide."""
    return "".join(f">P{number}\nMK{it}AAK\n" for number, it in enumerate(peptides))


def mutant(peptide):
    return peptide[:5] + ("W" if peptide[5] != "W" else "A") + peptide[6:]


def confident_variants(folder):
    """The ids of their spectra."""
    with open(folder / "variants.tsv") as table:
        return [row["id"] for row in csv.DictReader(table, delimiter="\t") if row["confident"] == "true"]
