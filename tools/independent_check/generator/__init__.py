"""Seeded random scenarios whose expectations follow from the requirements alone."""
