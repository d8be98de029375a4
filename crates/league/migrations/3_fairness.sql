-- See `uptime::Uptime`.
ALTER TABLE league ADD COLUMN up_at BIGINT NOT NULL DEFAULT 0;
ALTER TABLE league ADD COLUMN up_since BIGINT NOT NULL DEFAULT 0;
ALTER TABLE league ADD COLUMN down_until BIGINT NOT NULL DEFAULT 0;

-- See `Ticket::origin`.
ALTER TABLE tickets ADD COLUMN origin TEXT NOT NULL DEFAULT '00000000';

-- See `Handout`. These are swept after two hours.
CREATE TABLE handouts (
    race TEXT COLLATE "C" NOT NULL,
    key TEXT COLLATE "C" NOT NULL,
    PRIMARY KEY (race, key)
);
