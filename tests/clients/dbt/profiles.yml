shop:
  target: test
  outputs:
    test:
      type: postgres
      host: 127.0.0.1
      port: "{{ env_var('SKEWPROOF_PORT') | as_number }}"
      user: skewproof
      password: ""
      dbname: skewproof
      schema: public
      threads: 2
