"""A second checker, written from the documents alone, and the races that it judges. See journal/audit.md."""
