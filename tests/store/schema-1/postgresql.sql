SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE FUNCTION public.tickwire_confirm() RETURNS void
    LANGUAGE plpgsql
    AS $$BEGIN INSERT INTO tickwire_confirmations VALUES (pg_backend_pid() % 4096)
             ON CONFLICT (slot) DO UPDATE SET slot = excluded.slot; END$$;
CREATE FUNCTION public.tickwire_lock(text) RETURNS void
    LANGUAGE plpgsql
    AS $_$BEGIN PERFORM pg_advisory_xact_lock(hashtextextended($1, 0)); END$_$;
CREATE FUNCTION public.tickwire_now() RETURNS bigint
    LANGUAGE sql
    AS $$SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::BIGINT$$;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.tickwire_cluster (
    name text NOT NULL,
    schema_version bigint NOT NULL,
    is_recovering bigint NOT NULL,
    recovery_time bigint NOT NULL,
    prune_watermark bigint NOT NULL,
    store_id bigint NOT NULL
);
CREATE TABLE public.tickwire_confirmations (
    slot bigint NOT NULL
)
WITH (fillfactor='20');
CREATE TABLE public.tickwire_event_pages (
    match_id text NOT NULL COLLATE pg_catalog."C",
    ordinal bigint NOT NULL,
    upload_index bigint NOT NULL,
    end_event bigint NOT NULL,
    first_event bigint NOT NULL,
    events bytea NOT NULL
)
WITH (vacuum_truncate=off, toast.vacuum_truncate=off);
ALTER TABLE ONLY public.tickwire_event_pages ALTER COLUMN events SET STORAGE EXTERNAL;
CREATE TABLE public.tickwire_matches (
    match_id text NOT NULL COLLATE pg_catalog."C",
    ordinal bigint NOT NULL,
    incarnation bigint NOT NULL,
    revision bigint NOT NULL,
    phase text NOT NULL,
    record bytea NOT NULL,
    result_revision bigint NOT NULL,
    is_complete bigint NOT NULL,
    acknowledgement_time bigint NOT NULL,
    read_state bigint DEFAULT 0 NOT NULL
)
WITH (autovacuum_vacuum_scale_factor='0.02');
CREATE TABLE public.tickwire_nodes (
    node text NOT NULL COLLATE pg_catalog."C",
    run_id bigint NOT NULL,
    record bytea NOT NULL,
    heartbeat_time bigint NOT NULL,
    expiry_time bigint NOT NULL,
    change_time bigint NOT NULL,
    is_deregistered bigint NOT NULL,
    reconciliation_time bigint NOT NULL
)
WITH (fillfactor='50');
CREATE TABLE public.tickwire_unfinished_matches (
    match_id text NOT NULL COLLATE pg_catalog."C",
    ordinal bigint NOT NULL,
    live_time bigint NOT NULL
)
WITH (fillfactor='50');
CREATE TABLE public.tickwire_unread_results (
    match_id text NOT NULL COLLATE pg_catalog."C",
    ordinal bigint NOT NULL
);
CREATE TABLE public.tickwire_uploads (
    match_id text NOT NULL COLLATE pg_catalog."C",
    ordinal bigint NOT NULL,
    upload_index bigint NOT NULL,
    header bytea NOT NULL,
    next_event bigint NOT NULL,
    is_finished bigint NOT NULL
);
INSERT INTO public.tickwire_cluster VALUES ('tickwire', 1, 0, 0, 0, -7985785228484476204);
INSERT INTO public.tickwire_confirmations VALUES (1532);
INSERT INTO public.tickwire_confirmations VALUES (1593);
INSERT INTO public.tickwire_confirmations VALUES (1592);
INSERT INTO public.tickwire_confirmations VALUES (1598);
INSERT INTO public.tickwire_confirmations VALUES (1591);
INSERT INTO public.tickwire_confirmations VALUES (1590);
INSERT INTO public.tickwire_confirmations VALUES (1596);
INSERT INTO public.tickwire_matches VALUES ('running', 0, 1644733027876219988, 1, 'running', '\xd4d8a8a798ffd0e916076172656e612d319886e6b2cc99e0a806000401d4d8a8a798ffd0e91680e9d398a9c9ca96b60100000000000000000000ffff7f000001fabc0100000000000000000000ffff7f000001f9bc01066e6f64652d30096d616368696e652d30067a6f6e652d300002b98dcec6a5d39187d901e6deeaa3bcb9c6bec90100000000000000000000ffff7f0000019ab50100000000000000000000ffff7f00000199b501066e6f64652d32096d616368696e652d32067a6f6e652d3000bddce6b3ace293cbad01facc85c787da86de6400000000000000000000ffff7f000001bb6600000000000000000000ffff7f000001ba66066e6f64652d31096d616368696e652d31067a6f6e652d3000000003d4d8a8a798ffd0e91601bddce6b3ace293cbad0101b98dcec6a5d39187d9010101000000000000f5a9aa8f978bd1c31800', 0, 0, 0, 0);
INSERT INTO public.tickwire_matches VALUES ('ended', 0, 5462242702739647058, 2, 'ended', '\xd2d490aec499f2e64b076172656e612d31dcb98ec1d8b9b8c5ca01000401d2d490aec499f2e64bfacc85c787da86de6400000000000000000000ffff7f000001bb6600000000000000000000ffff7f000001ba66066e6f64652d31096d616368696e652d31067a6f6e652d300002e9d0d2a1b0b6af85b50180e9d398a9c9ca96b60100000000000000000000ffff7f000001fabc0100000000000000000000ffff7f000001f9bc01066e6f64652d30096d616368696e652d30067a6f6e652d3000ce85f8c0bd8af0a277e6deeaa3bcb9c6bec90100000000000000000000ffff7f0000019ab50100000000000000000000ffff7f00000199b501066e6f64652d32096d616368696e652d32067a6f6e652d3000000c03d2d490aec499f2e64b01ce85f8c0bd8af0a27701e9d0d2a1b0b6af85b501010101000096b4a4e1ccd4a3f93101010c00fde1d191b18fb5e1800100', 1, 1, 0, 0);
INSERT INTO public.tickwire_matches VALUES ('aborted', 0, -8629815806033059204, 2, 'aborted', '\xfcc4e4a2f487af9e8801076172656e612d31ddc395a9ecb2d4ae4e000401fcc4e4a2f487af9e8801facc85c787da86de6400000000000000000000ffff7f000001bb6600000000000000000000ffff7f000001ba66066e6f64652d31096d616368696e652d31067a6f6e652d30000293c1a696e0a4ecbcf10180e9d398a9c9ca96b60100000000000000000000ffff7f000001fabc0100000000000000000000ffff7f000001f9bc01066e6f64652d30096d616368696e652d30067a6f6e652d3000f8f5cbb5edf8acdab301e6deeaa3bcb9c6bec90100000000000000000000ffff7f0000019ab50100000000000000000000ffff7f00000199b501066e6f64652d32096d616368696e652d32067a6f6e652d3000000003fcc4e4a2f487af9e880101f8f5cbb5edf8acdab3010193c1a696e0a4ecbcf101010102021d746865206261636b656e642061626f7274656420746865206d61746368a6d3d5cbcdd4a3f93101010b00e78ea996b5ccc49e0d00', 1, 1, 0, 1);
INSERT INTO public.tickwire_matches VALUES ('acknowledged', 0, 1548457675860770531, 2, 'ended', '\xe3fda1bbd5c1cebe15076172656e612d31a2ae968da4e1f8c27d000401e3fda1bbd5c1cebe15e6deeaa3bcb9c6bec90100000000000000000000ffff7f0000019ab50100000000000000000000ffff7f00000199b501066e6f64652d32096d616368696e652d32067a6f6e652d300002fec8fc9bc8ed8da15380e9d398a9c9ca96b60100000000000000000000ffff7f000001fabc0100000000000000000000ffff7f000001f9bc01066e6f64652d30096d616368696e652d30067a6f6e652d3000e7ccbaa8dcd0d082ea01facc85c787da86de6400000000000000000000ffff7f000001bb6600000000000000000000ffff7f000001ba66066e6f64652d31096d616368696e652d31067a6f6e652d3000000c03e3fda1bbd5c1cebe1501fec8fc9bc8ed8da15301e7ccbaa8dcd0d082ea010101010000d0ed869acdd4a3f93101010c00b5f1c289e993a6aff40100', 1, 1, 1799547945549199, 0);
INSERT INTO public.tickwire_nodes VALUES ('node-2', 5637362702319528527, '\x01cfd4aaeea7f0fb9d4e00000000000000000000ffff7f0000019bb5010000000000000000000000000000000000066e6f64652d32096d616368696e652d32067a6f6e652d300001076172656e612d3101e6deeaa3bcb9c6bec90100000000000000000000ffff7f0000019ab50100000000000000000000ffff7f00000199b501066e6f64652d32096d616368696e652d32067a6f6e652d3000000000', 1799547947137179, 1799547957137179, 1799547944530232, 0, 0);
INSERT INTO public.tickwire_nodes VALUES ('node-1', 8432549698945853283, '\x01e3cefae3e0e89b837500000000000000000000ffff7f000001bc660000000000000000000000000000000000066e6f64652d31096d616368696e652d31067a6f6e652d300001076172656e612d3101facc85c787da86de6400000000000000000000ffff7f000001bb6600000000000000000000ffff7f000001ba66066e6f64652d31096d616368696e652d31067a6f6e652d3000000000', 1799547947286109, 1799547957286109, 1799547944558546, 0, 0);
INSERT INTO public.tickwire_nodes VALUES ('node-0', -6732955371684735712, '\x01a0aab1f1b198efc7a20100000000000000000000ffff7f000001fbbc010000000000000000000000000000000000066e6f64652d30096d616368696e652d30067a6f6e652d300001076172656e612d310180e9d398a9c9ca96b60100000000000000000000ffff7f000001fabc0100000000000000000000ffff7f000001f9bc01066e6f64652d30096d616368696e652d30067a6f6e652d3000000000', 1799547947378419, 1799547957378419, 1799547944531453, 0, 0);
INSERT INTO public.tickwire_unfinished_matches VALUES ('running', 0, 1799547946441899);
INSERT INTO public.tickwire_unread_results VALUES ('aborted', 0);
INSERT INTO public.tickwire_uploads VALUES ('ended', 0, 0, '\xd2d490aec499f2e64b00010c0c010e7b2272616e6b696e67223a5b5d7d0000000101', 1, 1);
INSERT INTO public.tickwire_uploads VALUES ('aborted', 0, 0, '\xfcc4e4a2f487af9e880100010b0b00000000000101', 1, 1);
ALTER TABLE ONLY public.tickwire_cluster
    ADD CONSTRAINT tickwire_cluster_pkey PRIMARY KEY (name);
ALTER TABLE ONLY public.tickwire_confirmations
    ADD CONSTRAINT tickwire_confirmations_pkey PRIMARY KEY (slot);
ALTER TABLE ONLY public.tickwire_event_pages
    ADD CONSTRAINT tickwire_event_pages_pkey PRIMARY KEY (match_id, ordinal, upload_index, end_event);
ALTER TABLE ONLY public.tickwire_matches
    ADD CONSTRAINT tickwire_matches_pkey PRIMARY KEY (match_id, ordinal);
ALTER TABLE ONLY public.tickwire_nodes
    ADD CONSTRAINT tickwire_nodes_pkey PRIMARY KEY (node);
ALTER TABLE ONLY public.tickwire_unfinished_matches
    ADD CONSTRAINT tickwire_unfinished_matches_pkey PRIMARY KEY (match_id, ordinal);
ALTER TABLE ONLY public.tickwire_unread_results
    ADD CONSTRAINT tickwire_unread_results_pkey PRIMARY KEY (match_id, ordinal);
ALTER TABLE ONLY public.tickwire_uploads
    ADD CONSTRAINT tickwire_uploads_pkey PRIMARY KEY (match_id, ordinal, upload_index);
CREATE INDEX tickwire_acknowledged_matches ON public.tickwire_matches USING btree (acknowledgement_time) WHERE (acknowledgement_time > 0);
ALTER TABLE ONLY public.tickwire_event_pages
    ADD CONSTRAINT tickwire_event_pages_match_id_ordinal_upload_index_fkey FOREIGN KEY (match_id, ordinal, upload_index) REFERENCES public.tickwire_uploads(match_id, ordinal, upload_index) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE ONLY public.tickwire_unfinished_matches
    ADD CONSTRAINT tickwire_unfinished_matches_match_id_ordinal_fkey FOREIGN KEY (match_id, ordinal) REFERENCES public.tickwire_matches(match_id, ordinal) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE ONLY public.tickwire_unread_results
    ADD CONSTRAINT tickwire_unread_results_match_id_ordinal_fkey FOREIGN KEY (match_id, ordinal) REFERENCES public.tickwire_matches(match_id, ordinal) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE ONLY public.tickwire_uploads
    ADD CONSTRAINT tickwire_uploads_match_id_ordinal_fkey FOREIGN KEY (match_id, ordinal) REFERENCES public.tickwire_matches(match_id, ordinal) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;
