-- Keys become bytes, ratings get a mode and a season, and a race's placings become one row. `tables.rs` explains the columns.
-- What is moved here stays plain JSON, which a packed column may hold too.

-- Older copies have stopped. One that is only paused may not note that the league is up, since no paper can be handed in meanwhile.
-- PostgreSQL: LOCK TABLE league IN EXCLUSIVE MODE;
-- Nor may one write behind this. It is the order in which they take their locks, or it could deadlock with one.
-- PostgreSQL: SELECT pg_advisory_xact_lock(126905166856194);
-- PostgreSQL: LOCK TABLE tickets, races, calls, players, papers, placings, handouts, nonces, names, lives;

-- As SQLite has them. The last is only for this file.
-- PostgreSQL: CREATE FUNCTION unhex(TEXT) RETURNS BYTEA IMMUTABLE LANGUAGE SQL AS $$ SELECT decode($1, 'hex') $$;
-- PostgreSQL: CREATE FUNCTION hex(BYTEA) RETURNS TEXT IMMUTABLE LANGUAGE SQL AS $$ SELECT upper(encode($1, 'hex')) $$;
-- PostgreSQL: CREATE FUNCTION quote(DOUBLE PRECISION) RETURNS TEXT LANGUAGE SQL AS $$ SELECT $1::TEXT $$;
-- PostgreSQL: SET LOCAL extra_float_digits = 3;

-- A key takes 67 characters of a roster's list. The name of the build may have one in it too.
CREATE TEMPORARY TABLE seated AS
SELECT placings.*, strpos(substr(roster, strpos(roster, '"keys":[')), key) / 67 AS seat FROM placings JOIN races ON id = race;
-- From now on a placing is known only by its position. If rows were deleted by hand, the rest would go to other players, or be lost.
CREATE TEMPORARY TABLE misfits (race TEXT CONSTRAINT a_placing_lacks_its_race_or_a_race_some_of_its_placings CHECK (race IS NULL));
INSERT INTO misfits SELECT race FROM placings LEFT JOIN races ON id = race GROUP BY race
HAVING length(race) <> 27 OR COALESCE(MIN(strpos(substr(roster, strpos(roster, '"keys":[')), key)), 0) = 0
    OR COUNT(*) <> MAX(strpos(substr(roster, strpos(roster, '"keys":[')), ']')) / 67;
DROP TABLE misfits;
CREATE TEMPORARY TABLE steps AS SELECT key, race, race || substr('0123456789abcdef', seat + 1, 1) AS step FROM seated;

DROP INDEX leaderboard;
ALTER TABLE players RENAME TO fat_players;
CREATE TABLE players (
    rating DOUBLE PRECISION NOT NULL,
    uncertainty DOUBLE PRECISION NOT NULL,
    fine DOUBLE PRECISION NOT NULL,
    score DOUBLE PRECISION NOT NULL,
    suspicion DOUBLE PRECISION NOT NULL,
    barred_until BIGINT NOT NULL,
    races INTEGER NOT NULL,
    wins INTEGER NOT NULL,
    undone INTEGER NOT NULL DEFAULT 0,
    latest BYTEA,
    newest BYTEA,
    met BYTEA NOT NULL,
    key BYTEA NOT NULL,
    mode TEXT COLLATE "C" NOT NULL DEFAULT 'main',
    season TEXT COLLATE "C" NOT NULL DEFAULT '1',
    name TEXT NOT NULL,
    CONSTRAINT player PRIMARY KEY (key, mode, season)
);
-- PostgreSQL: ALTER TABLE players SET (fillfactor = 85);
-- A face had four bytes. Its last two now stand for a stranger, until later rivals push them out.
INSERT INTO players (key, name, rating, uncertainty, fine, score, suspicion, races, wins, undone, barred_until, met, latest)
SELECT unhex(key), name, rating, uncertainty, fine, score, suspicion, races, wins, undone, barred_until,
    unhex(replace(replace(replace(replace(met, '[', ''), ']', ''), '"', ''), ',', '')), unhex(step)
FROM fat_players LEFT JOIN (SELECT key, MAX(step) AS step FROM steps GROUP BY key) AS newest USING (key);
DROP TABLE fat_players;
CREATE INDEX leaderboard ON players (mode, season, score, key) WHERE races > 0;
CREATE INDEX barred ON players (key, barred_until) WHERE barred_until > 0;

-- An index of `players` would be written for each player of each race.
ALTER TABLE names RENAME TO fat_names;
CREATE TABLE names (
    mode TEXT COLLATE "C" NOT NULL,
    season TEXT COLLATE "C" NOT NULL,
    name TEXT COLLATE "C" NOT NULL,
    key BYTEA NOT NULL,
    CONSTRAINT named PRIMARY KEY (mode, season, name, key)
);
INSERT INTO names SELECT 'main', '1', name, unhex(key) FROM fat_names;
DROP TABLE fat_names;

DROP TABLE placings;
CREATE TABLE placings (
    at BIGINT NOT NULL,
    race TEXT COLLATE "C" PRIMARY KEY,
    earlier BYTEA NOT NULL,
    seats BYTEA NOT NULL
);
INSERT INTO placings SELECT MAX(at), race,
    unhex(string_agg(COALESCE(earlier, '0000000000000000000000000000'), '' ORDER BY seat)),
    convert_to('[' || string_agg(
        '{"note":"' || note || '","before":' || form || ',"change":{"place":' || COALESCE(CAST(place AS TEXT), 'null')
            || CASE WHEN is_partial <> 0 THEN ',"is_partial":true' ELSE '' END
            || ',"blame":' || quote(blame) || ',"rating":' || quote(rating) || ',"uncertainty":' || quote(uncertainty)
            || ',"fine":' || quote(fine) || ',"suspicion":' || quote(suspicion) || '},"fate":' || fate || '}',
        ',' ORDER BY seat) || ']', 'UTF8')
FROM seated LEFT JOIN (SELECT key, race, lag(step) OVER (PARTITION BY key ORDER BY race) AS earlier FROM steps) AS chain USING (key, race)
GROUP BY race;
DROP TABLE seated;
DROP TABLE steps;

DROP INDEX reported;
DROP INDEX abandoned;
ALTER TABLE races RENAME TO fat_races;
CREATE TABLE races (
    id TEXT COLLATE "C" CONSTRAINT race PRIMARY KEY,
    roster BYTEA NOT NULL,
    names TEXT NOT NULL,
    mode TEXT COLLATE "C" NOT NULL DEFAULT 'main',
    season TEXT COLLATE "C" NOT NULL DEFAULT '1',
    state TEXT NOT NULL,
    result TEXT,
    since BIGINT NOT NULL,
    due BIGINT NOT NULL,
    lost BIGINT NOT NULL DEFAULT 0,
    folio TEXT NOT NULL DEFAULT 'null'
);
INSERT INTO races (id, roster, names, state, result, since, due, lost, folio)
SELECT id, convert_to(roster, 'UTF8'), names, state, result, since, due, lost, folio FROM fat_races;
CREATE INDEX reported ON races (due) WHERE state = 'reported';
CREATE INDEX abandoned ON races (due) WHERE state = 'abandoned';

ALTER TABLE papers RENAME TO fat_papers;
CREATE TABLE papers (
    race TEXT COLLATE "C" NOT NULL,
    slot TEXT COLLATE "C" NOT NULL,
    file BYTEA NOT NULL,
    gist TEXT NOT NULL,
    CONSTRAINT paper PRIMARY KEY (race, slot)
);
-- Or it would try to pack each paper again, and then cut it up.
-- PostgreSQL: ALTER TABLE papers SET (toast_tuple_target = 8160);
INSERT INTO papers SELECT race, slot, convert_to(file, 'UTF8'), gist FROM fat_papers;
DROP TABLE fat_papers;

-- Those who were waiting ask again within 3 s. No index has a column that a call changes, so a call writes to none.
DROP INDEX waiting;
ALTER TABLE tickets RENAME TO fat_tickets;
CREATE TABLE tickets (
    turn BIGINT NOT NULL DEFAULT 0,
    calls BIGINT NOT NULL DEFAULT 0,
    signed_at BIGINT NOT NULL DEFAULT 0,
    held_until BIGINT NOT NULL DEFAULT 0,
    expires BIGINT NOT NULL,
    seat SMALLINT NOT NULL DEFAULT 0,
    life TEXT NOT NULL,
    race TEXT COLLATE "C" NOT NULL,
    lives BYTEA NOT NULL,
    holder TEXT NOT NULL DEFAULT '0000000000000000',
    key BYTEA CONSTRAINT ticket PRIMARY KEY
);
-- PostgreSQL: ALTER TABLE tickets SET (fillfactor = 70);
INSERT INTO tickets (key, life, race, seat, signed_at, held_until, expires, lives)
SELECT unhex(key), life, race, strpos(substr(roster, strpos(roster, '"keys":[')), key) / 67, fat_tickets.since, held_until, expires, unhex('')
FROM fat_tickets JOIN fat_races ON id = race;
INSERT INTO tickets (key, life, race, signed_at, expires, lives)
SELECT unhex(key), life, race, held_until, expires, unhex('') FROM fat_tickets WHERE race = '';
DROP TABLE fat_tickets;
-- Those lives are of processes of an earlier protocol, which can't queue.
DROP TABLE lives;

-- See `Term`.
CREATE TABLE copies (
    id TEXT COLLATE "C" PRIMARY KEY,
    name TEXT NOT NULL,
    address TEXT NOT NULL,
    beat BIGINT NOT NULL,
    heir TEXT NOT NULL,
    outage_ms BIGINT NOT NULL,
    hold_ms BIGINT NOT NULL,
    saved_until BIGINT NOT NULL
);

ALTER TABLE calls RENAME TO fat_calls;
CREATE TABLE calls (
    race TEXT COLLATE "C" CONSTRAINT signed_call PRIMARY KEY,
    signed BYTEA NOT NULL
);
-- PostgreSQL: ALTER TABLE calls SET (toast_tuple_target = 8160);
INSERT INTO calls SELECT race, convert_to(signed, 'UTF8') FROM fat_calls;
DROP TABLE fat_calls;

ALTER TABLE handouts RENAME TO fat_handouts;
CREATE TABLE handouts (
    race TEXT COLLATE "C" NOT NULL,
    kind SMALLINT NOT NULL,
    seats SMALLINT NOT NULL,
    CONSTRAINT handout PRIMARY KEY (race, kind, seats)
);
INSERT INTO handouts SELECT race, 0, SUM(1 << (strpos(substr(roster, strpos(roster, '"keys":[')), key) / 67))
FROM fat_handouts JOIN fat_races ON id = race GROUP BY race;
DROP TABLE fat_handouts;
DROP TABLE fat_races;

ALTER TABLE nonces RENAME TO fat_nonces;
CREATE TABLE nonces (
    time BIGINT NOT NULL,
    id BYTEA NOT NULL,
    CONSTRAINT nonce PRIMARY KEY (time, id)
);
INSERT INTO nonces SELECT time, unhex(id) FROM fat_nonces;
DROP TABLE fat_nonces;

-- The builds that the operator has named. `closed` is what the players of one are told, while they may not queue.
CREATE TABLE builds (name TEXT PRIMARY KEY, closed TEXT);

-- Every release reads that column on each new connection. So an older copy that had none open as this began gets none.
ALTER TABLE league RENAME COLUMN key TO owner;

-- See `Archived`.
CREATE TABLE archived (
    moment TEXT COLLATE "C" NOT NULL,
    first TEXT COLLATE "C" NOT NULL,
    races BYTEA NOT NULL,
    CONSTRAINT archived_batch PRIMARY KEY (moment, first)
);

-- No paper could be handed in while this ran.
UPDATE league SET down_until = up_at WHERE down_until < up_at;

-- PostgreSQL: DROP FUNCTION quote(DOUBLE PRECISION);
