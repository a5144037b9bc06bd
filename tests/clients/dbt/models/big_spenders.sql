{{ config(materialized='view') }}

with spending as (select * from {{ ref('spending') }})
select region, spent
from spending join {{ source('shop', 'customers') }} on id = customer
where spent >= {{ var('least', 10) }}
