-- For the hearings that ended while a copy was turning players away.
CREATE INDEX IF NOT EXISTS abandoned ON races (due) WHERE state = 'abandoned';
