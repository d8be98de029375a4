-- For SQLite and PostgreSQL alike. Times are milliseconds of Unix time, and keys are hex.

-- One row. Copies with different keys must not share a database.
CREATE TABLE league (
    id BIGINT PRIMARY KEY,
    key TEXT NOT NULL
);

-- A key gets its row when its first race is counted, so that free keys can't fill the table.
CREATE TABLE players (
    key TEXT COLLATE "C" PRIMARY KEY,
    name TEXT NOT NULL,
    rating DOUBLE PRECISION NOT NULL,
    uncertainty DOUBLE PRECISION NOT NULL,
    fine DOUBLE PRECISION NOT NULL,
    score DOUBLE PRECISION NOT NULL,
    suspicion DOUBLE PRECISION NOT NULL,
    races BIGINT NOT NULL,
    wins BIGINT NOT NULL,
    barred_until BIGINT NOT NULL,
    met TEXT NOT NULL
);
CREATE INDEX leaderboard ON players (score, key) WHERE races > 0;

CREATE TABLE races (
    id TEXT COLLATE "C" PRIMARY KEY,
    roster TEXT NOT NULL,
    names TEXT NOT NULL,
    state TEXT NOT NULL,
    result TEXT,
    since BIGINT NOT NULL,
    due BIGINT NOT NULL
);
CREATE INDEX reported ON races (due) WHERE state = 'reported';

-- The results and records of abandonment that have verified.
CREATE TABLE papers (
    race TEXT COLLATE "C" NOT NULL,
    slot TEXT COLLATE "C" NOT NULL,
    file TEXT NOT NULL,
    gist TEXT NOT NULL,
    PRIMARY KEY (race, slot)
);

-- What each race did to each of its players, so that it can be undone.
CREATE TABLE placings (
    race TEXT COLLATE "C" NOT NULL,
    key TEXT COLLATE "C" NOT NULL,
    place BIGINT,
    blame DOUBLE PRECISION NOT NULL,
    note TEXT NOT NULL,
    form TEXT NOT NULL,
    rating DOUBLE PRECISION NOT NULL,
    uncertainty DOUBLE PRECISION NOT NULL,
    fine DOUBLE PRECISION NOT NULL,
    suspicion DOUBLE PRECISION NOT NULL,
    at BIGINT NOT NULL,
    PRIMARY KEY (race, key)
);
CREATE INDEX history ON placings (key, race);

CREATE TABLE links (
    race TEXT COLLATE "C" NOT NULL,
    seat BIGINT NOT NULL,
    kind TEXT NOT NULL,
    url TEXT NOT NULL,
    PRIMARY KEY (race, seat, kind)
);

-- The rest is swept within a minute or two. Only these hold a player's address.

CREATE TABLE tickets (
    key TEXT COLLATE "C" PRIMARY KEY,
    life TEXT NOT NULL,
    name TEXT NOT NULL,
    build TEXT NOT NULL,
    delays TEXT NOT NULL,
    address TEXT NOT NULL,
    rating DOUBLE PRECISION NOT NULL,
    met TEXT NOT NULL,
    since BIGINT NOT NULL,
    expires BIGINT NOT NULL,
    race TEXT
);
CREATE INDEX waiting ON tickets (since) WHERE race IS NULL;

CREATE TABLE calls (
    race TEXT COLLATE "C" PRIMARY KEY,
    signed TEXT NOT NULL
);

CREATE TABLE nonces (
    time BIGINT NOT NULL,
    id TEXT COLLATE "C" NOT NULL,
    PRIMARY KEY (time, id)
);
