"""A black-box fault harness. It is written from the documents, and uses only the standard library."""
