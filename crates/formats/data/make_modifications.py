"""Makes modifications.tsv from Unimod's tables and the PSI-MOD ontology.

    python3 make_modifications.py unimod_tables.xml.gz psi-mod.obo.gz > modifications.tsv

A name is part of a peptide's identity. Before taking a newer Unimod, check that it renames nothing.
"""

import collections
import gzip
import re
import sys
import xml.etree.ElementTree as xml

unimod = xml.parse(gzip.open(sys.argv[1])).getroot()


def rows(table):
    return [row.attrib for row in unimod.iter() if row.tag.endswith("}" + table + "_row")]


modifications = {row["record_id"]: row for row in rows("modifications")}
positions = {row["record_id"]: row["position"] for row in rows("positions")}
classes = {row["record_id"]: row["classification"] for row in rows("classifications")}

sites = collections.defaultdict(set)
for row in rows("specificity"):
    # A substitution has the mass of many a real modification, and is never the one meant.
    if classes[row["classifications_key"]] == "AA substitution":
        continue
    position, letter = positions[row["position_key"]], row["one_letter"]
    residue = letter if len(letter) == 1 else ""
    terminus = "n" if "N-term" in position + letter else "c" if "C-term" in position + letter else ""
    sites[row["mod_key"], row["hidden"]].add(terminus + residue)

synonyms = collections.defaultdict(list)
for number, row in modifications.items():
    synonyms[number] += [row["code_name"], row["full_name"]]
stanzas = gzip.open(sys.argv[2], "rt").read().split("[Term]")[1:]
terms = {re.search(r"^id: (.*)", term, re.M)[1]: term for term in stanzas}


def counterparts(term):
    """The Unimod accessions that a PSI-MOD term cites, and then those of its ancestors."""
    yield from re.findall(r'xref: Unimod: "Unimod:(\d+)', term) + re.findall(r"Unimod:(\d+)", term)
    if re.search(r'DiffMono: "-?[0-9]', term):
        for parent in re.findall(r"^is_a: (MOD:\d+)", term, re.M):
            yield from counterparts(terms[parent])


for accession, term in terms.items():
    mass = re.search(r'DiffMono: "(-?[0-9.]+)"', term)
    for number in filter(modifications.__contains__, counterparts(term)):
        if not mass or abs(float(mass[1]) - float(modifications[number]["mono_mass"])) < 0.002:
            synonyms[number] += [accession, re.search(r"^name: (.*)", term, re.M)[1]]
            synonyms[number] += re.findall(r'synonym: "MOD_RES ([^"]*)" EXACT UniProt-feature', term)
            break

owners = collections.Counter(name.lower() for names in synonyms.values() for name in set(names))
print("# From Unimod (unimod.org, Design Science License) and PSI-MOD (CC BY 4.0), by make_modifications.py.")
print("# Accession, name, mass, common sites, rare sites, synonyms. In a site, n and c are the termini.")
for number, row in sorted(modifications.items(), key=lambda item: int(item[0])):
    name = (row.get("ex_code_name") or row["code_name"]).strip()
    others = [
        other
        for other in dict.fromkeys(synonyms[number])
        if other != name and owners[other.lower()] == 1 and len(other) <= 36 and other.isascii() and "|" not in other
    ]
    common, rare = (" ".join(sorted(sites[number, hidden])) for hidden in "01")
    print(number, name, row["mono_mass"], common, rare, "|".join(others), sep="\t")
