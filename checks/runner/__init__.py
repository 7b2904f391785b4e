"""What `checks/run` is made of."""
