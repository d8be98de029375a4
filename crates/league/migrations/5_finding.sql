-- See `Ticket::only_via`.
ALTER TABLE tickets ADD COLUMN only_via TEXT;

-- See `Name`. An index of `players` would be written for each player of each race.
CREATE TABLE names (
    name TEXT COLLATE "C" NOT NULL,
    key TEXT COLLATE "C" NOT NULL,
    PRIMARY KEY (name, key)
);
INSERT INTO names SELECT lower(name COLLATE "C"), key FROM players;
