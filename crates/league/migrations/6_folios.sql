-- See `Folio`. A race's is that of the last commit that changed it.
ALTER TABLE races ADD COLUMN folio TEXT NOT NULL DEFAULT 'null';
CREATE TABLE books (
    book TEXT COLLATE "C" PRIMARY KEY,
    number BIGINT NOT NULL
);
