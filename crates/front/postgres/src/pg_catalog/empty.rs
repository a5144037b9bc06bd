//! The catalog tables of things that Skewproof does not have. Clients join them, so they must exist.

use super::CatalogTable;

const fn empty(name: &'static str, columns: &'static str) -> CatalogTable {
    CatalogTable {
        name,
        columns,
        entries: |_| Vec::new(),
    }
}

#[rustfmt::skip]
pub(super) const TABLES: &[CatalogTable] = &[
    empty("pg_catalog.pg_attrdef", "oid:oid adrelid:oid adnum:int2 adbin"),
    empty("pg_catalog.pg_auth_members", "roleid:oid member:oid grantor:oid admin_option:bool"),
    empty("pg_catalog.pg_description", "objoid:oid classoid:oid objsubid:int4 description"),
    empty("pg_catalog.pg_enum", "oid:oid enumtypid:oid enumsortorder:float enumlabel"),
    empty("pg_catalog.pg_extension",
        "oid:oid extname extowner:oid extnamespace:oid extrelocatable:bool extversion"),
    empty("pg_catalog.pg_foreign_data_wrapper",
        "oid:oid fdwname fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:text[] fdwoptions:text[]"),
    empty("pg_catalog.pg_foreign_server", "oid:oid srvname srvowner:oid srvfdw:oid srvoptions:text[]"),
    empty("pg_catalog.pg_foreign_table", "ftrelid:oid ftserver:oid ftoptions:text[]"),
    empty("pg_catalog.pg_inherits", "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"),
    empty("pg_catalog.pg_language", "oid:oid lanname lanowner:oid lanispl:bool lanpltrusted:bool"),
    empty("pg_catalog.pg_opclass",
        "oid:oid opcmethod:oid opcname opcnamespace:oid opcintype:oid opcdefault:bool"),
    empty("pg_catalog.pg_partitioned_table", "partrelid:oid partstrat partnatts:int2 partattrs:int2[]"),
    empty("pg_catalog.pg_policy",
        "oid:oid polname polrelid:oid polcmd polpermissive:bool polroles:oid[] polqual polwithcheck"),
    empty("pg_catalog.pg_proc",
        "oid:oid proname pronamespace:oid proowner:oid prolang:oid prokind prosecdef:bool
        proisstrict:bool proretset:bool provolatile proparallel pronargs:int2 prorettype:oid
        proargtypes:oid[] proallargtypes:oid[] proargmodes:text[] proargnames:text[] prosrc
        proacl:text[]"),
    empty("pg_catalog.pg_publication",
        "oid:oid pubname pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool
        pubdelete:bool pubtruncate:bool pubviaroot:bool"),
    empty("pg_catalog.pg_publication_namespace", "oid:oid pnpubid:oid pnnspid:oid"),
    empty("pg_catalog.pg_publication_rel", "oid:oid prpubid:oid prrelid:oid prqual prattrs:int2[]"),
    empty("pg_catalog.pg_range", "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid"),
    empty("pg_catalog.pg_sequence",
        "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8
        seqcache:int8 seqcycle:bool"),
    empty("pg_catalog.pg_shdescription", "objoid:oid classoid:oid description"),
    empty("pg_catalog.pg_statio_all_tables",
        "relid:oid schemaname relname heap_blks_read:int8 heap_blks_hit:int8"),
    empty("pg_catalog.pg_statistic_ext",
        "oid:oid stxrelid:oid stxname stxnamespace:oid stxowner:oid stxstattarget:int4
        stxkeys:int2[] stxkind:text[]"),
    empty("pg_catalog.pg_subscription",
        "oid:oid subdbid:oid subskiplsn subname subowner:oid subenabled:bool subbinary:bool
        substream subtwophasestate subdisableonerr:bool subpasswordrequired:bool subrunasowner:bool
        subconninfo subslotname subsynccommit subpublications:text[] suborigin"),
    empty("pg_catalog.pg_trigger",
        "oid:oid tgrelid:oid tgparentid:oid tgname tgfoid:oid tgtype:int2 tgenabled
        tgisinternal:bool tgconstraint:oid"),
    empty("information_schema.referential_constraints",
        "constraint_catalog constraint_schema constraint_name unique_constraint_catalog
        unique_constraint_schema unique_constraint_name match_option update_rule delete_rule"),
];
