-- Run once, on the first primary, which has no standby yet.
SET synchronous_commit = local;
CREATE ROLE league LOGIN PASSWORD '{{ folder.password("league") }}';
CREATE DATABASE league OWNER league;
