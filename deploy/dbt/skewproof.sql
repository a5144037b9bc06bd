{# Copy this file to your dbt project's macros folder. `dbt run` then deploys an edited model with no gap,
   keeps whatever reads it, and leaves an unchanged one alone. docs/using/tools.md has more. #}

{% macro skewproof_deploy(kind) %}
  {% set relation = this.incorporate(type=kind) %}
  {% set options = config.get('meta', {}).get('skewproof_options') %}
  {% set definition -%}
    CREATE {{ kind | replace('_', ' ') | upper }} {{ adapter.quote(this.identifier) }}{{ ' WITH (' ~ options ~ ')' if options }} AS
{{ sql }}
  {%- endset %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}
  {% set needed = run_query("EXPLAIN DEFINITIONS '" ~ definition | replace("'", "''") ~ "'") %}
  {# These flags narrow a model's sources. The rows that a replacement drops cannot come back once their input is trimmed. #}
  {% if needed.rows and load_cached_relation(this) and (invocation_args_dict.get('empty') or invocation_args_dict.get('sample')) %}
    {{ exceptions.raise_compiler_error("--empty and --sample would replace the rows of " ~ this.identifier ~ ": use them on another cluster") }}
  {% endif %}
  {% call statement('main') %}
    {{ needed.rows[0][0] if needed.rows else "SELECT 1" }}
  {% endcall %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {{ adapter.commit() }}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{% materialization materialized_view, adapter='postgres' %}
  {{ return(skewproof_deploy('materialized_view')) }}
{% endmaterialization %}

{% materialization view, adapter='postgres' %}
  {{ return(skewproof_deploy('view')) }}
{% endmaterialization %}
