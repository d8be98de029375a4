-- See `Name`. An index of `players` would be written for each player of each race.
CREATE TABLE names (
    name TEXT COLLATE "C" NOT NULL,
    key TEXT COLLATE "C" NOT NULL,
    PRIMARY KEY (name, key)
);
INSERT INTO names SELECT lower(name COLLATE "C"), key FROM players;

-- See `Ticket::only_via`. It comes last, or running copies could not queue anyone while the names are copied.
ALTER TABLE tickets ADD COLUMN only_via TEXT;
