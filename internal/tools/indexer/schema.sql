CREATE TABLE entries (
    raw_key    bytea PRIMARY KEY,
    raw_value  bytea NOT NULL,
    table_name text,
    key        jsonb,
    value      jsonb
);
CREATE INDEX entries_by_key ON entries USING hash (key);

CREATE TABLE outcomes (
    slot    bigint,
    ordinal integer,
    id      text NOT NULL,
    time    timestamptz,
    signer  text NOT NULL,
    method  text NOT NULL,
    cause   text NOT NULL,
    code    text NOT NULL,
    detail  text NOT NULL,
    result  jsonb,
    PRIMARY KEY (slot, ordinal)
);

CREATE TABLE events (
    slot    bigint,
    ordinal integer,
    number  integer,
    name    text NOT NULL,
    data    jsonb,
    PRIMARY KEY (slot, ordinal, number)
);

CREATE TABLE positions (
    feed    text PRIMARY KEY,
    network text NOT NULL,
    chain   text NOT NULL,
    cursor  text NOT NULL DEFAULT '',
    slot    bigint NOT NULL DEFAULT 0,
    redone  bigint NOT NULL DEFAULT 0
);

CREATE FUNCTION jsonb_or_null(text) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN $1::jsonb;
EXCEPTION WHEN data_exception OR statement_too_complex OR program_limit_exceeded THEN
    RETURN NULL;
END $$;
