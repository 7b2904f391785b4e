"""Edits of Rust source that find their places by landmarks, and not by lines or files as a patch does.

An edit names a crate and some texts. Exactly one place in the crate's `src/` must have the first, followed somewhere in its file by the others in order.
"""
from typing import NamedTuple


class Edit(NamedTuple):
    how: str
    crate: str
    landmarks: list
    code: str


def after(crate, landmarks, code):
    """Puts the code right after the last landmark."""
    return Edit("after", crate, landmarks, code)


def instead_of(crate, landmarks, code):
    """Replaces the last landmark."""
    return Edit("instead", crate, landmarks, code)


def at_end_of(crate, landmarks, code):
    """Adds a last field or variant to the type that the last landmark declares."""
    return Edit("instead", crate, [*landmarks[:-1], landmarks[-1] + " {", "\n}\n"], f"\n{code}\n}}\n")


def beside(crate, landmark, code):
    """Adds items to the file that has the landmark."""
    return Edit("beside", crate, [landmark], code)


def ends_of(landmarks, text):
    """Where the last landmark ends, for each place of the first that the others follow."""
    first = text.find(landmarks[0])
    while first >= 0:
        end = first
        for landmark in landmarks:
            if (start := text.find(landmark, end)) < 0:
                return
            end = start + len(landmark)
        yield end
        first = text.find(landmarks[0], first + 1)


def apply(edit, texts, fill_in):
    """Changes one of `texts`, which are by path. Raises LookupError unless the edit has exactly one place."""
    landmarks, code = [fill_in(each) for each in edit.landmarks], fill_in(edit.code)
    places = {(path, end) for path, text in texts.items() if path.startswith(f"crates/{edit.crate}/src/") for end in ends_of(landmarks, text)}
    if len(places) != 1:
        raise LookupError(f"crates/{edit.crate} has {len(places)} places with {landmarks}")
    (path, end), = places
    text = texts[path]
    start, end = {"after": (end, end), "instead": (end - len(landmarks[-1]), end), "beside": (len(text), len(text))}[edit.how]
    texts[path] = text[:start] + code + text[end:]
