//! The status page and explorer. Its files hold no data, so they need no token; the page sends one with each API call.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

macro_rules! list_scripts {
    ($($name:literal),*) => {
        [$((concat!("/", $name), "text/javascript; charset=utf-8", include_str!(concat!("../web/", $name)))),*]
    };
}

/// Path, content type and content of each file.
const DOCUMENTS: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../web/icon.svg")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../web/style.css")),
];
const SCRIPTS: [(&str, &str, &str); 10] = list_scripts!(
    "common.js",
    "dashboard.js",
    "entries.js",
    "explorer.js",
    "holds.js",
    "main.js",
    "pages.js",
    "plot.js",
    "search.js",
    "stages.js"
);

pub(crate) fn create_web_router() -> Router {
    DOCUMENTS.into_iter().chain(SCRIPTS).fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
