"""A second checker of lab histories, written from the requirements and documents alone."""
