"""An independent audit of SpectraMesh, written from its documents and public interfaces alone."""
