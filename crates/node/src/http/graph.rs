//! `GET /v1/graph`, `POST /v1/graph` and `GET /v1/graph/log`. `docs/changes.md` describes them.

use super::{ApiError, ApiResult, json_response, parse_body, read_admins_body, to_json};
use crate::Handle;
use crate::access::Caller;
use crate::selecting::Patterns;
use crate::serving::aside_if;
use axum::body::Body;
use axum::extract::{Extension, State};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wavefront_core::{Apply, LoggedChange, Program, Refusal, Wave};
use wavefront_graph::guard::isolate;
use wavefront_graph::{ChangePlan, Edit, Graph, GraphError, GraphSpec};

const GRAPH_BYTES_MAX: usize = 256 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeJson<'a> {
    /// A graph, or the text of a graph file.
    #[serde(borrow)]
    graph: Option<&'a RawValue>,
    edit: Option<Edit>,
    from_ms: Option<u64>,
    #[serde(default)]
    dry_run: bool,
    base: Option<u64>,
    #[serde(default)]
    drop_state: Vec<String>,
}

/// The answer to `POST /v1/graph`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeReport {
    /// The ids of the graph before and of the new one.
    pub base: u64,
    pub id: u64,
    pub plan: ChangePlan,
    /// A dry run of a whole graph gives the edit that leads to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edit: Option<Edit>,
    /// The new graph is in force from this wave on. A dry run has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wave: Option<Wave>,
}

/// The answer to `GET /v1/graph/log`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeList {
    /// The newest first.
    pub changes: Vec<LoggedChange>,
}

/// A change that is no dry run.
struct Planned {
    apply: Apply,
    /// Whether the client has named its base.
    has_base: bool,
    graph: Graph,
}

pub async fn show(State(handle): State<Handle>) -> ApiResult {
    #[derive(Serialize)]
    struct GraphJson {
        id: u64,
        graph: GraphSpec,
    }
    let program = handle.fresh_program().await?;
    let print = move || to_json(&GraphJson { id: program.edition(), graph: program.graph().to_spec() });
    Ok(json_response(aside_if(true, print).await))
}

pub async fn log(State(handle): State<Handle>) -> ApiResult {
    let log = handle.change_log().await?;
    let json = aside_if(true, move || log.entries().map(|changes| to_json(&ChangeList { changes }))).await;
    Ok(json_response(json.map_err(Refusal::Unavailable)?))
}

pub async fn change(State(handle): State<Handle>, Extension(caller): Extension<Caller>, body: Body) -> ApiResult {
    let body = read_admins_body(body, GRAPH_BYTES_MAX).await?;
    let program = handle.editable_program().await?;
    let base = program.clone();
    let planned = aside_if(true, || isolate(move || plan(&base, &body))).await;
    let (mut report, planned) = planned.map_err(|stopped| Refusal::Invalid(stopped.to_string()))??;
    if let Some(Planned { apply, has_base, graph }) = planned {
        // No time limit: the leader has its own.
        let outcome = handle.apply(apply, Some(caller.holder.clone()).filter(|holder| !holder.is_empty())).await;
        // Without a base of the client's, the request may suit a graph that has overtaken this node's.
        let (wave, settlement) = if has_base { outcome? } else { handle.stand_by(&program, outcome).await? };
        report.plan.dates = aside_if(true, move || graph.edit_dates(settlement.as_ref())).await;
        report.wave = Some(wave);
    }
    Ok(json_response(to_json(&report)))
}

fn plan(program: &Program, body: &[u8]) -> Result<(ChangeReport, Option<Planned>), ApiError> {
    let ChangeJson { graph, edit, from_ms, dry_run, base, drop_state } = parse_body(body)?;
    Patterns::check_count(drop_state.iter().filter(|pattern| pattern.contains('*')).count())?;
    let mut edit = match (graph, edit) {
        (Some(whole), None) => {
            let in_force = program.graph();
            in_force.edit_to(&in_force.successor(&parse_graph(whole)?).map_err(invalid)?)
        }
        (None, Some(edit)) => edit,
        _ => return Err(Refusal::Invalid("give either `graph` or `edit`".into()).into()),
    };
    let mut edited = program.graph().edited_from(&edit, from_ms).map_err(invalid)?;
    let dropped = edited.graph.takeovers_among(&drop_state);
    if !dropped.is_empty() {
        edit.afresh.extend(dropped);
        edited = program.graph().edited_from(&edit, from_ms).map_err(invalid)?;
    }
    // Whatever is applied, it is the plan that is reported.
    let mut apply = Apply::new(program.graph_id(), &edit, &edited, drop_state);
    // A repeat finds nothing left to change, and its base is gone.
    apply.base = base.filter(|_| !edited.plan.is_empty()).unwrap_or(apply.base);
    let edit = (dry_run && graph.is_some()).then_some(edit);
    let report = ChangeReport { base: program.edition(), id: apply.edition(), plan: edited.plan, edit, wave: None };
    Ok((report, (!dry_run).then_some(Planned { apply, has_base: base.is_some(), graph: edited.graph })))
}

fn parse_graph(whole: &RawValue) -> Result<GraphSpec, Refusal> {
    let Ok(text) = serde_json::from_str::<String>(whole.get()) else {
        return GraphSpec::from_json(whole.get()).map_err(invalid);
    };
    let mut lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    match lines.find(|line| !line.is_empty() && !line.starts_with('#')) {
        // As TOML it would be a graph without signals, and so remove them all.
        None => Err(Refusal::Invalid("the graph's text is empty: check the file, or what writes it".into())),
        Some(line) if line.starts_with('{') => GraphSpec::from_json(&text).map_err(invalid),
        Some(_) => GraphSpec::from_toml(&text).map_err(invalid),
    }
}

fn invalid(error: GraphError) -> Refusal {
    Refusal::Invalid(error.to_string())
}
