{{ config(materialized='materialized_view') }}

select region, count(*) as customers from {{ ref('big_spenders') }} group by region
