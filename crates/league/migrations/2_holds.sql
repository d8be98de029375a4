-- In the order in which running copies lock these tables, or this could deadlock with one.

-- See `Ticket::held_until`. A ticket that has been called has no address, and is kept for an hour.
ALTER TABLE tickets ADD COLUMN held_until BIGINT NOT NULL DEFAULT 0;

-- See `Race::lost`.
ALTER TABLE races ADD COLUMN lost BIGINT NOT NULL DEFAULT 0;

-- See `Form::undone`.
ALTER TABLE players ADD COLUMN undone BIGINT NOT NULL DEFAULT 0;
