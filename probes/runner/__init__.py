"""What `probes/run` is made of."""
