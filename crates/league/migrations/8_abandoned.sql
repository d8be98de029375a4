-- For the hearings that ended while a copy was turning players away.
CREATE INDEX IF NOT EXISTS abandoned ON races (due) WHERE state = 'abandoned';

-- Copies that still run have turned results away while that was built, and have noted all along that they were up.
UPDATE league SET down_until = up_at WHERE down_until < up_at;
