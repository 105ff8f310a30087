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
use wavefront_core::{Apply, ChangeLog, LoggedChange, Program, Refusal, Wave};
use wavefront_graph::guard::isolate;
use wavefront_graph::{ChangePlan, Edit, Graph, GraphError, GraphSpec, Revert};

const GRAPH_BYTES_MAX: usize = 256 << 20;
/// A larger request is a graph or an edit, and is parsed only aside.
const REVERT_BYTES_MAX: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeJson<'a> {
    /// A graph, or the text of a graph file.
    #[serde(borrow)]
    graph: Option<&'a RawValue>,
    edit: Option<Edit>,
    /// The id of a change in the log.
    revert: Option<u64>,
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
    /// A dry run of a whole graph gives the edit that leads to it. A dated revert gives the undated one that must follow.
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
    let listed = |entries: Vec<_>| entries.into_iter().map(|it| LoggedChange { aftermath: None, ..it }).collect();
    let json = aside_if(true, move || log.entries().map(|all| to_json(&ChangeList { changes: listed(all) }))).await;
    Ok(json_response(json.map_err(Refusal::Unavailable)?))
}

pub async fn change(State(handle): State<Handle>, Extension(caller): Extension<Caller>, body: Body) -> ApiResult {
    let body = read_admins_body(body, GRAPH_BYTES_MAX).await?;
    let program = handle.editable_program().await?;
    let is_revert = body.len() <= REVERT_BYTES_MAX && parse_body::<ChangeJson>(&body)?.revert.is_some();
    let (base, log) = (program.clone(), if is_revert { handle.change_log().await? } else { ChangeLog::default() });
    let planned = aside_if(true, || isolate(move || plan(&base, &log, &body))).await;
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

type Plan = (ChangeReport, Option<Planned>);

fn plan(program: &Program, log: &ChangeLog, body: &[u8]) -> Result<Plan, ApiError> {
    let mut request: ChangeJson = parse_body(body)?;
    Patterns::check_count(request.drop_state.iter().filter(|pattern| pattern.contains('*')).count())?;
    let in_force = program.graph();
    let edit = match (request.graph, request.edit.take(), request.revert) {
        (Some(whole), None, None) => in_force.edit_to_file(&parse_graph(whole)?).map_err(invalid)?,
        (None, Some(edit), None) => edit,
        (None, None, Some(id)) => return Ok(plan_revert(program, log, id, request)?),
        _ => return Err(Refusal::Invalid("give either `graph`, `edit` or `revert`".into()).into()),
    };
    Ok(plan_edit(program, edit, request)?)
}

fn plan_revert(program: &Program, log: &ChangeLog, id: u64, request: ChangeJson) -> Result<Plan, Refusal> {
    let (entries, from_ms) = (log.entries().map_err(Refusal::Unavailable)?, request.from_ms);
    if entries.iter().any(|entry| entry.base == program.edition()) {
        return Err(Refusal::Unavailable("the graph has changed".into()));
    }
    let log = Result::<Vec<_>, _>::from_iter(entries.iter().map(LoggedChange::parsed)).map_err(Refusal::Unavailable)?;
    // A repeat is answered by the entry that the first request has made.
    let made = entries.iter().zip(&log).find(|(entry, _)| Some(entry.base) == request.base && entry.from_ms == from_ms);
    if let Some(((entry, change), reverted)) = made.zip(log.iter().find(|it| it.id == id))
        && change.reverts(reverted)
    {
        let (plan, edit) = (ChangePlan::default(), reverted.removal_after(from_ms));
        return Ok((ChangeReport { base: entry.base, id: entry.id, plan, edit, wave: Some(entry.wave) }, None));
    }
    let Revert { edit, removal } = program.graph().revert(&log, id, from_ms).map_err(invalid)?;
    if let Some(removal) = removal.as_ref().filter(|_| !request.dry_run) {
        let first = program.graph().edited_from(&edit, from_ms).map_err(invalid)?.graph;
        let dropped = first.edited(removal).map_err(invalid)?.plan.drops_state;
        wavefront_core::check_drops(&dropped, &request.drop_state).map_err(Refusal::Invalid)?;
    }
    let (report, planned) = plan_edit(program, edit, request)?;
    Ok((ChangeReport { edit: removal, ..report }, planned))
}

fn plan_edit(program: &Program, mut edit: Edit, request: ChangeJson) -> Result<Plan, Refusal> {
    let ChangeJson { graph, from_ms, dry_run, base, drop_state, .. } = request;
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
