{{ config(materialized='materialized_view') }}

select customer, sum(amount) as spent from {{ source('shop', 'orders') }} group by customer
