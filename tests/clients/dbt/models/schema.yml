sources:
  - name: shop
    schema: public
    tables:
      - name: orders
      - name: customers

models:
  - name: spending
    columns:
      - name: customer
        data_tests:
          - unique
          - not_null
          - relationships:
              arguments: {to: "source('shop', 'customers')", field: id}
  - name: regions
    columns:
      - name: region
        data_tests:
          - accepted_values:
              arguments: {values: [east, west]}
