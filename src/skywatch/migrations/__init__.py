"""Readers of what earlier releases stored or sent, so that all other code sees one format."""
