-- See `CalledLife`. These are swept after two hours.
CREATE TABLE lives (
    id TEXT COLLATE "C" PRIMARY KEY,
    race TEXT COLLATE "C" NOT NULL
);
CREATE INDEX lives_by_age ON lives (race);
