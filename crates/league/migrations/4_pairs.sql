-- See `Change::is_partial` and `Placing::fate`.
ALTER TABLE placings ADD COLUMN is_partial BIGINT NOT NULL DEFAULT 0;
ALTER TABLE placings ADD COLUMN fate TEXT NOT NULL DEFAULT 'null';
