"""A second checker, which shares no code with the library, and the races that it judges. See journal/audit.md."""
